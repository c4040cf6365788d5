# After a restore, a returning coordinator convicted a repaired host

**Found by** an independent model tester (tools2-8).

**How it showed.** A spare had been quarantined and released after the backup. The coordinator that was away during the restore came back with that Xid on its disk, and the host was quarantined, drained and paged again.

**Cause.** That coordinator read its events under the ledger's old identity, and at the restore's record [dropped only those with a lost slot](a-record-that-bore-a-lost-slot.md). An idle agent stamps the slot of its last orders, which can be from before the backup.

**Fix.** At that record the decider drops every fault, as a coordinator that restarts later already did. Agents tell again of those that stand. It keeps only what was posted since its own start, which nobody would repeat.

**Test.** Two in `tests/ledger/test_given_up.py`. The first was seen to fail without the fix.
