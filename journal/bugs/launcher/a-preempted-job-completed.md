# A preempted elastic job was COMPLETED, and not requeued

**Found by.** An independent model tester, launch-m4.

**How it showed.** Under `preempt_send_user_signal` it saved, stopped and exited 0.

**Cause.** The fix for launch-8 asked about preemption only when the script gave up.

**Fix.** It asks after a stop too. The job was then CANCELLED by the two nodes that stand by for the script, so they ask as well.

**Test.** `tests/operator/test_slurm.py`.
