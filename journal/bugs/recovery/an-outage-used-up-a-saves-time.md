# A quorum outage used up the time for a survivor's save

**Found by** an independent model tester, as core-q1.

**How it showed.** A rank died while two of three coordinators were cut off for 45 s. The other replica held step 92, was never asked to save,
and the job went on from step 0.

**Cause.** The time for the save ran from the request's first draft, and a coordinator drafts with no quorum too.

**Fix.** It begins again for as long as the ledger asks nobody. That also mends a request which a long `pause` had withdrawn, and which
`resume` found to have run out. We found that one by looking for the same mistake.

**Test.** `test_the_time_for_a_save_does_not_run_while_no_quorum_can_ask_for_it` and the next in `tests/decider/test_rollbacks.py`, both seen
to fail without the fix, and the case.
