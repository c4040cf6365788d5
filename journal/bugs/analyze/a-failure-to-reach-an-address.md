# A failure to reach an address convicted its host

**Found by.** An independent model tester (reports-12, reports-13, reports-14, reports-15, reports-16, reports-17).

**How it showed.** The master was named when a name server was down, when every host had one address, and when a
restarted pod could not rejoin. A live host was named for a dead one behind its NAT.

**Cause.** The rules counted accusers, and never asked what their failure showed.

**Fix.** `accusers.py` asks, for every rule that rests on others' word: whether the address is one host's, whether its
name was found, whether the accusers were in the job when it stopped, and what the accused said. ssh's failed look-up
is a lead.

**Test.** `tests/analyze/test_reported.py`, and `test_ras_names_no_address_that_hosts_share`.

**What failed, and costs.** A pod that never started has no name to look up either, so that host is now only a
candidate.
