# In an even split, a coordinator that heard one side blamed the other

**Found by** an independent model tester, as blame-16.

**How it showed.** A second after a peer's true verdict of a split, it ruled that no host could reach two hosts that reached each other.

**Cause.** With no report from a host's side, the rule of cuts took the host for a side by itself.

**Fix.** The [gate](../../one-check-for-every-plan.md) lets no coordinator rule on a cut while it hears less than its peers.

**Test.** `test_a_coordinator_that_hears_less_concludes_nothing_from_what_it_misses` in `tests/decider/test_gate.py`, and the case, which failed without the fix.
