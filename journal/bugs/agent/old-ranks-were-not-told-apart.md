# Ranks of 0.3.0 were not told from this release's

**Found by** an independent model tester (upkeep-7, upkeep-8).

**How it showed.** With agents upgraded and the job's Python not, a standby trained as a third replica. Or the ranks
died of a field that they could not decode, and nothing named a release.

**Cause.** The job that an agent writes for its ranks had changed its fields and their meaning, and kept its version.

**Fix.** That format is now 2. Older ranks say so and fail before they train. This release also says which side to
upgrade. An agent still reads what its predecessor has left, so that it can stop those ranks. A test keeps a fingerprint
of each released format's schema.

**Cost.** The job's own Python must be upgraded with the agents.

**Limit.** A fingerprint shows fields and their types. It cannot show a field that has only changed its meaning.

**Tests.** `tests/rank/test_run_folder.py` and `test_a_released_version_keeps_its_schema`.
