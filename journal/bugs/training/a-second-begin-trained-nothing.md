# A second loop of `job.begin` trained nothing

**Found by** an independent model tester (clients-k1).

**How it showed.** Three epochs with no phases exited 0 at step 10 of 30.

**Cause.** `begin` gave None for good once its phase had had a loop.

**Fix.** A call with another total that is yet to be reached is a second loop, and is refused.

**Tests.** `test_a_second_loop_of_plain_calls_is_refused_as_one_of_steps_is`.
