# A holder never rejoined if its ledger had had a `recover`

**Found by.** An independent model tester (quorum-12).

**How it showed.** After a `recover` over two empty disks, the third coordinator stayed a stranger, and its records were not
shown.

**Cause.** Incarnations were compared by slot, and the later one was in slot 1.

**Fix.** A ping lists the slot and digest of each `recover` in its history. A member with no quorum yields to a quorum whose
latest `recover` it lacks.

**What else was weighed.** Comparing the records' dates would trust a wall clock.

**Test.** `test_it_yields_to_a_recover_over_empty_disks_though_its_own_had_a_later_slot` in
`tests/ledger/test_incarnations.py`.
