# One upgraded coordinator stopped the other two

**Found by** a model that tested the fixes after 0.4.0, before they were released. It upgraded one of three coordinators, which answered `/healthz` with 200.
After `firstfault pause`, the other two exited with "a ledger record has format 8; this release reads up to 7". With no upgrade, all three ran on.

**Cause.** Two changes that were each sound. One raised frames to version 7 and went on speaking 6. A later one raised records to format 8. So the
releases talked, and the new one's first record stopped the old ones.

**Fix.** This release speaks only version 7. The two refuse each other and log which to upgrade, and the old majority goes on deciding.

**Cost.** The upgrade from 0.4.0 needs a stop, as it did already for agents and ranks.

**Test.** `tests/wire/test_network.py::test_a_release_that_would_stop_at_our_records_is_no_peer`.
