# A spike came back through own state

**Found by** an independent model tester (numbers-13).

**How it showed.** A wrong attempt's running baseline counted, and gave spikes that were called the
data's.

**Cause.** A twin's result replaced gradients, buffers and metrics, but not own state.

**Fix.** It brings the generators and `Counts` too. A `job.stop()` in the wrong attempt still
stands.

**Test.** `test_a_twins_result_brings_the_own_state_that_its_passes_left`.
