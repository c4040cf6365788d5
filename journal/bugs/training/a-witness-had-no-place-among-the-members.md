# A witness had no place among the members

**Found by** an independent model tester (K66).

**How it showed.** `step.members.index(job.replica)` raised in every replacement.

**Cause.** A witness commits a step in which its own batch does not count.

**Fix.** It gets place 0. That part is then done twice, so what it shares in that step is dropped.

**Tests.** `test_a_witness_has_a_place_among_the_members_though_it_is_not_one`.
