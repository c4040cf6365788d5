# A part of an item was kept in hand

**Found by** an independent model tester (loops-43, K3).

**How it showed.** A generator cut a stream's documents into windows. One token was lost, and three were used twice.

**Cause.** It reads the stream in every attempt, so no count showed it.

**Fix.** When a replica runs its own batch again, it is refused if the generator holds another amount and the gradient is
another. Either alone would refuse a sound script: one that keeps statistics, or one with noisy kernels.

**Still open.** A lone replica repeats no batch. If the first items divide evenly, only a later patrol shows it.

**Tests.** `test_a_generator_that_keeps_a_part_of_each_item_is_refused`.
