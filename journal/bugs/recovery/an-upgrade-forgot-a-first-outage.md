# An upgrade forgot a host's first outage

**Found by** an independent model tester, as upkeep-10.

**How it showed.** A host went silent once before the upgrade from format 4, and once after it, and was not quarantined.

**Cause.** The old records have no `counts`, and its absence was read as false.

**Fix.** As such a record is applied, an absence counts if its verdict named that host alone.

**Test.** `test_an_absence_under_an_earlier_format_still_counts` in `tests/pool/test_offences.py`, seen to fail without the fix, and the
case.
