# A test took an unconfirmed read for a wrong one

**Found by** a model that was mending checkpoints, when `test_a_spare_leaves_the_pool_for_good_and_keeps_its_record` failed once at a load of over 100 on 32 cores.

**Cause.** The command gave the right hosts, and the true warning that no majority had confirmed them in time. The test compared both streams with the hosts alone.

**Fix.** Tests that compare a whole answer take the first confirmed one. A confirmed answer that is wrong still fails at once.
