# A loop's variable hid an object from the seal

**Found by** an independent model tester (steps-14).

**How it showed.** `for average in averages:` had left its variable bound, and the untracked average was lost in
silence.

**Cause.** An object goes by the first name that reaches it, and a variable that is set before it is read is exempt.

**Fix.** Such variables are surveyed last, so they name only what nothing else leads to.

**Tests.** `test_a_change_in_the_first_steps_is_refused_with_the_line_that_allows_it` and
`test_a_later_one_is_told_once_and_a_new_process_that_lacks_it_is_refused`, with "under a loop's variable".
