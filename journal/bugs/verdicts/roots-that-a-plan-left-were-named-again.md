# Roots that a plan left for later were named again

**Found by** an independent model tester (limits-4), and then by a run of forty faults on real machines.

**How it showed.** Twenty hosts left the network within four seconds, and shared a provisional verdict. A plan answered the eight that reached the stall limit first. The other twelve got new verdicts and pages. It had been seen only when spares were short, since a plan [waits 4 s for company](../verdicts/over-while-a-host-was-dead.md).

**Cause.** An incident had one plan, which closed it for all its roots.

**Fix.** A closing lists the roots that it leaves, as its `rest`. The incident stays held for those, and whoever decides sees only that part of its verdict. Each gets its plan at its own limit, or closes as resumed. Screens show the sum of the plans. An older ledger has no `rest`, so it adds up as before.

| Option | Why not |
|---|---|
| Wait longer for company | No wait is enough for a coordinator that is behind, and the first root pays for it |
| Answer all roots with the first | The others would be sanctioned before their limit |
| An incident for each root | A dead switch would be hundreds of pages |

**Test.** Three in `tests/virtual/test_lasting_roots.py`, seen to fail without the fix. The simulator's new check `once` fails a second verdict on a host that stayed away. Its `epochs` check, and the audit's `once`, had allowed a verdict one plan. They now allow each root one, and a further plan only for roots that the last one left.

**The same mistake elsewhere.** A later verdict on one of those hosts, as for its fatal record, also closed the incident for all. That closing now has a `rest` too, with `test_a_fatal_record_on_one_root_has_no_other_named_again`. The others are still named again if the first verdict named their switch, which the record puts in doubt, or if they hang.
