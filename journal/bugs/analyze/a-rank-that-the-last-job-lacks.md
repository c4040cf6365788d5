# An earlier, larger job's rank was mixed into the last

**Found by.** An independent model tester (tools-k16).

**How it showed.** In the agents' folders, the old culprit and the new one "failed together".

**Cause.** Each rank's own latest generation was kept.

**Fix.** An older generation's log is left out if it got no further than that generation's replaced logs, and not to
the newest one's step.

**Test.** `test_a_rank_that_the_last_job_lacks_is_not_one_that_trained_on`.

**What failed, and costs.** Keeping only the newest generation would drop every replica that trained on through
another's restart. The fix needs logged steps.

**With no steps,** the logs cannot tell it from a replica that trained on. But the agent knows, so it now leaves an empty file among its logs,
whose name has the generation in which its latest job began. Every earlier generation is left out. So is each folder whose mark is of an earlier ledger. We had first
used no mark in that case, and an independent model tester (tools-u7) had the earlier of two runs under one `--log-dir` judged. Folders from earlier releases have no mark, and still need steps.
`test_an_agents_mark_shows_where_the_last_job_began` was seen to fail without it, and takes its marks from the launcher's own code.
