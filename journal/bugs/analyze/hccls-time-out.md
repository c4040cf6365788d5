# HCCL's time-out convicted the waiter

**Found by.** An independent model tester (reports-9, on 0.4.0).

**How it showed.** The words of the wait were on the error's later lines, and the waiting host was attributed.

**Cause.** An error convicted its host unless a list of words excused it.

**Fix.** An error whose traceback is in an exchange between ranks is a lead, as is any that its process raises after it.
[The decision](../../errors-at-second-hand.md) has the options.

A rank's own word of a wait also counts within five lines after its error, since DDP's collectives leave no frame.

**Test.** `test_an_errors_later_lines_may_tell_of_its_wait`, and
`test_rewording_a_victims_error_brings_no_name` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** A host's own mistake in a collective's arguments is a first lead, and no longer a name.
