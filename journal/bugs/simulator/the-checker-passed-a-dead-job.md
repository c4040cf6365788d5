# The checker said "ok" to a job that lay dead

**Found by** an independent model tester, as crowd-3 and crowd-4, after it passed a job of 131,072 ranks that had no step and no verdict for 160 s.

**Cause.** The deadline times a job-wide fault, or a wrong collective, from the moment that a rank meets it. Only virtual time recorded that
moment, and only real processes were held to the deadline. So each such delay was 0 s. Nothing else looked at the job's end unless the scenario had `[expect]`.

**Fix.** Real ranks record the moment too, and both kinds of run have the deadline. [Three more checks](../../checks-that-can-fail.md) would each
have caught this run by themselves.

**Tests.** `tests/harness/test_liveness.py::test_a_plan_that_never_comes`, and the two scripts.
