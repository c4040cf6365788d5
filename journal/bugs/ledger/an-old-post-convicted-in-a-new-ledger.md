# An old post convicted a sound host in a new ledger

**Found by.** An independent model tester (quorum-5).

**How it showed.** A coordinator rejoined after a `recover` over empty disks, with a posted record of a host that had long
been repaired. When the new ledger reached that post's slot, the host was quarantined.

**Cause.** An agent's batch names its ledger, and a post's did not. Its slot was read as one of the new ledger.

**Fix.** A post's batches name their ledger. A stored post of an earlier release is ignored if the ledger has begun anew
since its date.

**Test.** `test_a_post_convicts_only_in_the_ledger_that_it_was_made_in` in `tests/ledger/test_given_up.py`.
