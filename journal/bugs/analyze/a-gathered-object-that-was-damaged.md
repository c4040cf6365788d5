# The rank that gathered a damaged object was named

**Found by.** An independent model tester (reports-7, on 0.4.0).

**How it showed.** `gather_object` got bytes that did not unpickle. Only rank 0 could notice, and its host was
attributed.

**Cause.** An error convicted its host unless a list of words excused it.

**Fix.** An error whose traceback is in an exchange between ranks is a lead, as is any that its process raises after it.
[The decision](../../errors-at-second-hand.md) has the options.

**Test.** `test_rewording_a_victims_error_brings_no_name` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** A host's own mistake in a collective's arguments is a first lead, and no longer a name.
