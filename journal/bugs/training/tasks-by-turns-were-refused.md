# Tasks that were taken by turns were refused

**Found by** an independent model tester (loops-39).

**How it showed.** A sound script was refused in its second epoch, for a generator that it does not have.

**Cause.** A count from an earlier step said that this attempt had read the stream.

**Fix.** Only an attempt at this step counts.

**Tests.** `test_a_stream_that_only_an_earlier_step_has_read_is_not_passed_over`.
