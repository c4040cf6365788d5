# A tracked schedule hid its trainer from the seal

**Found by** an independent model tester (steps-18).

**How it showed.** A tracked schedule referred to the trainer, whose untracked average was then lost in silence.

**Cause.** A tracked object covered all that it could reach. Likewise, any word in a `load_state_dict` or an `on_load`
exempted every name with that word, and a module with extra state covered all its attributes.

**Fix.** `state/renewal.py` reads the script's own `state_dict`, `load_state_dict`, `on_load` and extra state, with the
methods and functions that they call. It covers the attributes and variables that they name, of the objects that they
reach.

**Options.** A prototype called `state_dict()` in each survey. Ranks survey at different times, so one that gathers
would hang, and one that returns copies would cover nothing.

**Cost.** A tensor that a tracked object changes and does not save is now refused, until it is saved or ignored. Objects
in `own=` still cover all that they reach.

**Time.** A survey of 48 transformer layers took 9 to 17 ms before. It first took 26 ms, since each module's methods were looked
up. With one look for each class it takes 11 to 19 ms. Both were timed on a busy machine.

**Tests.** `test_a_change_in_the_first_steps_is_refused_with_the_line_that_allows_it` and
`test_a_later_one_is_told_once_and_a_new_process_that_lacks_it_is_refused`, with the cases from "behind a tracked
object" to "beside a module's extra state".
