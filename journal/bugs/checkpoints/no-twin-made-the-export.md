# No twin made an export that the lead could not

**Found by** an independent model tester, as saves-6 and scripts2-14.

**How it showed.** The lead was paused for 3 s, or evicted, as it evaluated before `job.export`. No replica exported, nothing said so, and the job exited 0. The lead's death within an export did the same, and was a known issue.

**Cause.** Each replica read `job.leads` once. Twins passed that line while the lead still led, and the lead came to it while it was out.

**Fix.** An export takes its turn as `job.write` does: twins wait until its metadata is in place, and the next stands in once a replica's turn has passed. The export's own election is gone.

**Test.** `test_a_twin_makes_the_export_that_the_lead_cannot` in `tests/pytorch/test_writer_changes.py` kills or pauses the lead at five places. Each failed before.

**Cost.** Twins wait for an export between loops, as they did within one. The subfolder of a writer that lost its turn stays until a later export to that folder.
