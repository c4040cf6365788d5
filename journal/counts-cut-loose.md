# A load cut the contents of a `Counts` loose from the script

**Found by** an independent model tester (clients-b9).

**How it showed.** An average of the weights, which the script updated by its own name, started
again in a rerun.

**Cause.** `Counts.load_state_dict` put copies in place of what it held.

**Fix.** It loads in place. Done always, that would overwrite a constant that was only a value's
start, as in `Counts(level=LEVELS[0])`. So a name that the script has given another object is
recorded in the state, and is replaced as before.

**Test.** `test_counts_load_into_what_they_were_given_unless_the_script_has_put_another_there`.
