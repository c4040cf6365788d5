# A job with a sharded optimizer was refused its own export

**Found by** an independent model tester (saves-13).

**How it showed.** Each of two ranks objected that the other's optimizer state had no place.

**Cause.** Each rank asked by itself whether every key was taken. Stages of a pipeline did not ask at all, so a shorter
model loaded in silence.

**Fix.** The ranks of a replica ask together, at the top of the first loop.

**Tests.** `test_ranks_take_their_parts_of_an_optimizer_and_together_all_of_the_model`.
