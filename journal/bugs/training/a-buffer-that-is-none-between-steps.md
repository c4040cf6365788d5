# A buffer that is None between steps turned a kill into the job's end

**Found by** an independent model tester (loops-53).

**How it showed.** The replacement said that its twin's state did not fit.

**Cause.** Its warm-up had left a tensor there, and no load set a buffer to None.

**Fix.** Copies name the buffers that are None. Going by missing keys would have emptied a buffer
that a rerun's script had added.

**Test.** `test_a_buffer_that_is_none_between_steps_is_loaded_as_none`.
