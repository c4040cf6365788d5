# An elastic script that exited 0 before it joined was run four times

**Found by.** An independent model tester, launch-11.

**How it showed.** With `--help`, or with its work done, every rank exited 0. The job restarted three times, and failed.

**Cause.** Status 0 counted only from an elastic rank whose board said that it had finished. One that never joins has no
board.

**Fix.** A rank of the job's first start that never joined is judged by its status, as an unchanged script is. A
replacement must still join. We first meant to end the job in the coordinator once every replica had exited so, but with
exits 3 s apart the first replica had been started again before the second ended.

**Test.** `test_a_script_may_end_before_it_joins_unless_it_is_a_replacement`, and launch-11.

**Costs and limits.** If only some hosts exit 0 before they join, they are named after 48.5 s, as hosts that the others wait
for, where they used to be restarted at once.

**What the first fix broke.** It covered every full restart too. An independent model tester (launch-p1) then ended a job as
finished at step 21 of 100.
