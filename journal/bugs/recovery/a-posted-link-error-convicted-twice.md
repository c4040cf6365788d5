# One posted NVLink error convicted twice

**Found by** an independent model tester, as core-k7.

**How it showed.** A host whose clock was a minute slow passed its diagnosis and trained. A restarted coordinator read the same post again,
and quarantined it.

**Cause.** A pass voided link errors up to a stamp by the host's clock, and a post bears a coordinator's. With a fast clock, a new post
would have been lost instead.

**Fix.** A pass voids posts by their slot in the ledger.

**Test.** `test_a_pass_voids_the_link_errors_that_were_posted_before_it_whatever_its_hosts_clock` in `tests/pool/test_offences.py`, seen to
fail without the fix, and the case.
