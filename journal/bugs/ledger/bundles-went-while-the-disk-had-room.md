# Bundles were deleted while the disk had room

**Found by** a model that read the project's limits for bugs, as B5.

**How it showed.** By default, 0.4.0 deleted the oldest bundles past 10 GiB on a disk of any size, so their verdicts could not be replayed. 0.3.0 had kept them.

**Cause.** One fixed default served both as a bound and as a policy.

**Fix.** With no `ledger_gib`, the limit is whatever leaves a tenth of the disk free. It is never under 10 GiB, so no site loses a bundle sooner than before, and a storm
that fills a small disk does not cost the ledger its history. The day's notice is unchanged.

**Test.** `tests/ledger/test_thinning.py::test_by_default_no_bundle_goes_while_the_disk_has_room`.
