# A sound host failed its diagnosis since Python was slow to start on its partners

**Found by** an independent model tester, as blame-16.

**How it showed.** With 22 s to start Python on both partners, the host failed four exchanges and was drained.

**Cause.** Each end gave the other 20 s from its own start. Loading PyTorch for over 120 s longer than the other end was a failure too.

**Fix.** An end says when it has loaded and waits. Coordinators pass that on, and the agent's 20 s begin only when both wait. The wait for
the other's PyTorch can only be inconclusive.

**Test.** `test_an_exchange_with_nobody_fails_once_both_ends_have_loaded` in `tests/pool/test_processes.py`, and the case, which failed
without the fix.

**Rejected.** Waiting for as long as the other's kernel refuses the connection needs no coordinator, but a firewall that rejects the port
would then cost ten minutes an exchange, and no host could pass.
