# One excuse turned off the checks of liveness, in silence

**Found by** a model that read the [new checks](../../checks-that-can-fail.md), and planted errors in sound histories. These passed, with nothing under `unchecked`:

| Planted | Cause | Now |
|---|---|---|
| A job that needs every replica lies dead for 80 s | One replica pauses for 0.5 s in every 20 steps, which excused it, and so the job | Fails. Only a pause that is long enough to pass for a hang excuses the job |
| An eviction is never granted | `ends` read only the ledger's requests | Fails, if there are idle hosts |
| A resize is never granted | The same | Is listed as not checked, as is a rollback |

Any excused replica also turned `ends` off, and with `max_restarts = 0` every replica is excused. Both are now listed as not checked.

**Still not checked.** Whether a resize or a rollback was rightly refused, and whether a partial plan comes once the job's full restarts are used up.

**Tests.** `tests/harness/test_liveness.py`, from `test_a_replicas_short_pauses_excuse_no_dead_job` to `test_nor_is_a_job_that_may_wait_for_an_operator`.
