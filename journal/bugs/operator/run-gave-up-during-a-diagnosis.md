# `run` gave up while the host that it needed was being tested

**Found by.** An independent model tester, tools-q3.

**How it showed.** With no spare and `--max-restarts 3`, a rank raised an ECC error once. `run` exited 1 with no restart.

**Cause.** The plan waits for the suspect's tests, but `status` called the job `held`, at which both launchers give up.

**Fix.** It is `stalled` while a suspect that has kept its place, and is heard, is due its tests. It still reads as held for a moment
before and after them. So `run` gives a hold 5 s if its verdict is only an origin and restarts are left. train.sbatch already looks three times.

**Test.** `test_a_restart_that_needs_its_suspect_waits_for_that_hosts_tests`, and tools-q3.

**Cost.** `run` gives such a job up 5 s later.
