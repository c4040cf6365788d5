# One coordinator that heard no trainer called the job stuck, and restarted it

**Found by** an independent model tester, as blame-13 and blame-15.

**How it showed.** A coordinator heard only a spare and a replica that was out. It ruled 19 times that the job was stuck, and with a short time-out it restarted two replicas that trained.

**Cause.** It counted as hearing the job if it heard any host, and no majority was asked.

**Fix.** The job's stall is timed only while there is word of a host that trains. And in the [gate](../../one-check-for-every-plan.md), a coordinator that hears less than its peers leaves to them whatever rests on a missing report.

**Test.** `test_a_coordinator_that_hears_less_concludes_nothing_from_what_it_misses` in `tests/decider/test_gate.py`, and the cases, which failed without the fix.
