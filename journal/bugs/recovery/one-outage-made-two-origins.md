# A host's only outage quarantined it

**Found by** an independent model tester, as pool-m2, and by the regression `absent-and-in-its-place.toml`. [An earlier
fix](a-bystander-was-drained-untested.md) had caused it, and it was never released.

**How it showed.** A host was named for its silence, and again for the reboot that ended it. It returned, and was at once quarantined as a
second origin.

**Cause.** One plan closed both verdicts, so the host came back with two origins. While a repeat was judged at its verdict, only earlier
returns could count. Judged after the tests, these two counted against each other.

**Fix.** The incidents that a host returns from together are one origin.

**Test.** `test_two_verdicts_that_one_plan_closes_are_one_origin` in `tests/pool/test_offences.py`, seen to fail without the fix, and the
case.
