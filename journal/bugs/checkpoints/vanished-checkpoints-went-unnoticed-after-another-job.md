# Vanished checkpoints went unnoticed after another job

**Found by** an independent model tester (tools2-6).

**How it showed.** Two jobs took turns on the same coordinators. The first one's folder was purged, and
it was started again. It trained from step 0, and nothing was said.

**Cause.** The ledger remembered only the last job's folder.

**Fix.** It remembers the last checkpoint in each of the last 500 folders, and replays that from its
records. Agents get the table with the job, and write it for their ranks. An empty folder that is in
the table is refused, unless this job, or a later one that the folder records, was started `--fresh`.

**Options.** The view would be the shortest way to the ranks, but every bundle and every order holds it.
To choose one folder by the job's name would need no table, but names repeat, and only ranks know the folder.

**Cost.** Up to 8 KB more for each agent, once for each job. Whoever empties a folder on purpose must
now give `--fresh` even if other jobs have run since.

**Tests.** `test_a_job_is_told_what_each_earlier_one_saved_last_whatever_has_run_since`,
`test_a_new_job_may_have_a_new_folder_but_its_last_may_not_have_emptied`, and the tester's script.
