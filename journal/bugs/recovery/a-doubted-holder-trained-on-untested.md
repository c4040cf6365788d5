# A host with a fatal line that may be new trained on untested

**Found by** an outside check, as K24.

**How it showed.** The same undated fatal line was posted after its host had been released and given a place. `status` said only that it was
in doubt.

**Cause.** A holder could not be fenced, since nothing but a verdict or an operator made a plan for one.

**Fix.** It is fenced, and leaves as an evicted host does, with a plan whose trigger is `eviction`. It is then tested, and returns if it
passes. Nobody is named, since the line may be a copy.

**Test.** `test_a_holder_that_may_have_a_new_fatal_record_is_swapped_and_tested` in `tests/pool/test_failures.py`, seen to fail without the
fix.

**Cost.** A monitor that sends an old undated line again costs a swap.

**Limit.** Where no plan can be made, as for an unchanged script with no spare or no restarts, the host trains on, and `status` says that it
must leave.
