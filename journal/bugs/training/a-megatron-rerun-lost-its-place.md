# A Megatron-Core rerun with another microbatch size lost its place

**Found by** an independent model tester, as megatron-1.

**How it showed.** After 160 samples, half the size went back to sample 80, and twice the size jumped to 320.

**Cause.** The samples were worked out as the job's batches times today's size.

**Fix.** The samples are tracked. They are the last tracked object, a `Counts`, which is what lets a checkpoint of 0.4.0 open: that has none, and is read by its batches.

**Limits.** The first rerun of a 0.4.0 checkpoint must keep its size, since nothing stored says what that was. A `Counts` that a rerun adds to `track` would now get this one's state, and fail on its first read.

**Test.** `tests/integrations/test_megatron.py::test_a_save_after_a_break_is_of_one_step_and_a_rerun_may_change_the_microbatch`.
