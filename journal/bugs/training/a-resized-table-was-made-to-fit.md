# A checkpoint's table replaced one of another size

**Found by** an independent model tester (clients-k12).

**How it showed.** A rerun built 100 rows of noise, and silently got the old 1,000.

**Cause.** A load gave every buffer the saved shape, since training may grow one.

**Fix.** A checkpoint names the buffers that still had their first shape, and those must fit. First
shapes are kept by module, or a second `track` would take a grown buffer for a built one.

**Test.** `test_a_checkpoint_does_not_fit_a_buffer_that_the_script_now_builds_in_another_size`,
which fails without the fix.
