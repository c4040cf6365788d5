# A hold that had ended could get the job cancelled

**Found by.** An independent model tester, by reading. We showed it with stand-ins for Slurm, and not on real daemons.

**How it showed.** A node that stands in for the batch script saw the job held three times, and ran `scancel` 30 s later, though it trained again.

**Cause.** It took it that the script would give up too. But each looks at its own times, and the script may be gone.

**Fix.** It looks once more, and goes back to waiting if the job runs and is not held.

**Test.** `test_another_node_cancels_no_job_whose_hold_has_ended`, seen to fail without the fix.
