# A rewind undid what a phase had set on the model

**Found by** an independent model tester, in the fix for buffers that grow.

**How it showed.** A second phase set `model.task`, and trained on with the first task.

**Cause.** A module's flags go back with its buffer, and those of a constant were as old as its
copy, which was made in the first phase.

**Fix.** They are taken at every top, and strings are no longer among them. A flag that the script
sets only once, within the very attempt that is dropped, can still be undone.

**Test.** `test_a_rewind_keeps_what_the_script_set_on_the_module_before_the_step`, which fails
without the fix.
