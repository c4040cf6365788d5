# An outage of the whole site drained the first host to boot

**Found by** an independent model tester, as pool-m4.

**How it showed.** A host on probation lost power with all others and the coordinator, and booted first. It was drained for a second outage.

**Cause.** Neither the ledger nor the new coordinator had yet seen another host go, so [the outage seemed its
own](a-shared-outage-counted-against-each-host.md).

**Fix.** If a host is not training when a coordinator first hears it, that coordinator holds no outage against it for a minute.

**Test.** `test_an_outage_that_took_the_coordinator_too_is_not_the_first_hosts_to_boot` in `tests/pool/test_offences.py`, seen to fail
without the fix, and the case.
