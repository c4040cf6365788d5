# The next run undid a rollback

**Found by** an independent model tester, as saves-1, record-1 and tools2-9.

**How it showed.** After `rollback 20`, the job ended before it had trained: by a refusal, SIGTERM or `stop --now`. Or it trained on a full disk. The next run resumed from step 60. By reading, `start --fresh` was undone in the same way.

**Cause.** Only a claim moved the folder's head, and a lineage claims after its first step.

**Fix.** The decision is [marked in the folder](../../marking-a-decision-in-the-folder.md) by the first agent or rank that hears of it. If the job ends sooner, the ledger hands it to the next.

**Test.** `test_a_rollback_stands_though_its_job_never_trains_again` and `test_a_fresh_start_stands_though_its_job_never_trains` in `tests/rank/test_folder.py`, `test_a_look_marks_a_rollback_for_later_runs`, `test_the_next_job_is_told_of_a_rollback_until_a_later_checkpoint_shows_it` and its neighbours in `tests/decider/test_writers.py`, and two planted bugs in the folder's model.
