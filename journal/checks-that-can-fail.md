# Checks that can fail

**The problem.** The simulator's checker passed [a dead job](bugs/simulator/the-checker-passed-a-dead-job.md). Reading it showed why that was not one
slip. It checked what the system did, and hardly anything that the system had failed to do. Liveness lived in the fuzzer, one named host answered a fault of a
thousand, and one starved rank or one `--disturbed` machine turned four checks off for the whole run, in silence.

**What it does now.**

| Check | Change |
|---|---|
| `deadline` | Runs in virtual time too. Each replica's hosts are timed apart, and a named switch answers for its hosts. A verdict that names a host no longer answers a job-wide fault |
| `plan` | New. A fault that stops a replica gets a plan for it within the manual's wait and a minute |
| `swap` | Moved from the fuzzer to every run |
| `ends`, `liveness` | New. Judged once the last fault has had its wait, a restart, six steps and a minute |
| `blame`, `early`, `page`, `switches` | A disturbed machine excuses only verdicts about its own hosts or replicas |
| `planned` | A starved rank excuses only the steps that lack its replica, after that sat out for it |

**What they excuse,** each found by running the new checks over the fixed batches and the regressions, where 12 of 895 tests first failed:

- A plan cannot come while the host's agent is down or cut off, while the job lacks hosts, or within a minute of the latest verdict. A late verdict is `deadline`'s to report.
- A replica that has yet to train gets twice `resync_s` more, and a dead GPU the delay of its record.
- A full restart that has asked for a survivor's save gets as long as the unsaved steps took. This was missed at first, and broke a test of `tests/policy`.
- A replica that has been restarted three times, or a job past `max_full_restarts`, may wait for an operator. The checker counts the plans itself, and does not ask the product whether it is holding them.
- A replica that pauses alone, or is parked for want of untouched hosts, need not train at the end. Its short pauses [excuse nothing else](bugs/simulator/an-excuse-turned-off-the-checks-of-liveness.md).

**Options.** Scaling the slack with the scenario's time-outs would judge the 10 s scenarios too. It was not taken: real processes on a busy machine are seconds
late, and those scenarios have `[expect]`. They now say `not checked: liveness` and why.

**A wrong guess.** The tester's patch recorded the moment of a job-wide fault after the rank's effects. With a process for each rank, the exit came first, so
the deadline still passed the dead job, and only `liveness` caught it. The moment is now recorded before the effects.

**Still only in the fuzzer:** `harm`, which needs a second run, and `origin`, whose 6 s and 15 s are targets.

**Tests.** `tests/harness/test_liveness.py` plants each error in a sound history.
