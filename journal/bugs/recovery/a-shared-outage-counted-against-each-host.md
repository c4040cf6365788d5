# An outage that hosts shared counted as each one's own

**Found by** an independent model tester, as blame-3.

**How it showed.** Two hosts lost power together and booted 5 s apart, twice. Both were drained.

**Cause.** Hosts had gone together only if one verdict named them all, and each reboot gets its own verdict at once.

**Fix.** `pool/outages.py` dates each outage by its start: to 5 s by a sit-out, and else to a minute by its verdict. Outages that may have
begun together are shared, and a later verdict takes back the strike and the origin that an earlier one gave. The ledger alone cannot save
the first host to boot in a job with no sit-outs, so the drafting coordinator also goes by which hosts it saw fall silent in the same
moment. Two sit-outs within a second, for the same cause, no longer count towards flakiness.

**Test.** `test_hosts_that_lose_power_together_and_boot_one_by_one` in `tests/pool/test_offences.py`, seen to fail without the fix, and the
case.

**Rejected.** Excusing any outage that overlaps another would let one dead host excuse the whole job for as long as it stays dead.

**Cost.** Two unrelated outages that begin within those times count for neither host.
