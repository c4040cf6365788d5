# An error after a loop restarted the job for ever

**Found by** an independent model tester (clients-n1, clients-n8).

**How it showed.** A misspelt name after the loop gave ten full restarts under `--max-restarts=3`. So did any error after a `break`.

**Cause.** Each restart went back one checkpoint and saved the same step again, which counted as progress. The first form came
with [the fix for an epoch's mean](an-epochs-mean-ended-the-job.md).

**Fix.** Only a step beyond the furthest that the job has saved is progress. Going back only once would have left the second form.

**Tests.** `test_steps_that_are_trained_again_for_an_error_after_the_loop_are_no_progress`.
