# The outside check took a late record for a lost one

**Found by.** The developers, in one run of `test_the_promises_hold_through_a_few_failures` on a busy machine.

**How it showed.** "c0 ends with 24 slots, but 25 were seen", and the same for c1.

**Cause.** The check's own. It read each coordinator's last ledger once, in turn. An incident's `FollowUp` was decided, rightly, in the 12 ms
between its reads of c1 and c2.

**Fix.** The rule is unchanged. The ledgers are now read twice, half a second apart, and count as final only if neither reading differs.
Every earlier reading is noted too, so a coordinator must end with all that any of them showed. We did not compare each final read only with
what was seen before it, which would let the first coordinator lack what only the last one holds.

**Second reader.** An independent model reader agreed that the alarm was the check's, and found it as strict for any lasting loss. It showed
that our first form still failed a coordinator that learns the last record 0.8 s late. As it proposed, ledgers that differ now get 10 s.

**Test.** `tests/audit/test_readback.py` decides a record at each of the reads, with and without a coordinator that never learns it.
