# With no spare, an origin was never tested, and the job was held for good

**Found by** an independent model tester, as blame-8.

**How it showed.** A rank of an unchanged script died of an NVLink error. The restart needed that host, which stayed `active` and untested.

**Cause.** A host became a suspect only by the closing in its plan, and the plan could not be made without the host.

**Fix.** A `Suspect` record fences it while the plan is held. The view then lists it as `halted`, so its agent ends its other ranks, which
could otherwise wait on the dead one for ever. Once it passes, the same verdict gets its one plan. The origin counts once.

**Test.** `test_an_origin_that_a_full_restart_cannot_do_without` in `tests/pool/test_owed.py`, seen to fail without the fix, and the case.
There the job trained again 9 s after the error.

**Rejected.** Restarting on the host with only a strike, as after a hang, would use up the job's restarts on a GPU that a test could have
failed. A plan that parks every replica would give one fault two plans, and a running job with no replica.

**Limit.** Only a verdict on a process that is gone halts a host, since any other may yet resume. A job that is held by its limit on
restarts needs an operator anyway, and its origin is tested after `resume`.
