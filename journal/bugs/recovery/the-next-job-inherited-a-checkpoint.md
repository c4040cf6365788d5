# An unchanged script inherited the last job's checkpoint, and was held for unrelated faults

**Found by** an independent model tester, as tools-k7.

**How it showed.** `status` gave it an elastic job's checkpoint. Its fourth fault, each on another host, held it for reaching no new
checkpoint.

**Cause.** Every job began with the ledger's last checkpoint, and any checkpoint was taken to show that the script tells of its own.

**Fix.** An unchanged script inherits one only from an unchanged script of the same name. Only a checkpoint of this job shows that it tells
of them.

**Test.** `test_an_earlier_jobs_checkpoint_does_not_make_unrelated_faults_repeats` in `tests/decider/test_between_jobs.py`, seen to fail
without the fix, and the case.
