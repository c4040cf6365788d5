# A NaN named the last stage

**Found by.** An independent model tester (reports-8, on 0.4.0).

**How it showed.** Only the last stage computes the loss, so its host raised, and was attributed.

**Cause.** Only Megatron's reruns asked whether a replica spans hosts.

**Fix.** So does any error that tells of a NaN or an infinity.

**Test.** `test_a_bad_number_may_be_of_any_host_of_its_replica` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** This goes by the error's words, since any script may check its loss. It needs a log or a job file
that gives the layout.
