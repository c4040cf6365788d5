# Two transforms with generators of their own drew the same numbers

**Found by** an independent model tester, in the fix for trainers-23. No release has it.

**How it showed.** A data set had two augmentations, each with its own `rng`, seeded 1 and 2. Under
Lightning both views of every sample were the same, with no fault. Under DDP and 0.4.0 they differ.

**Cause.** Each kept generator is seeded for each batch. Its salt was its own name and depth, which
two objects of one class share.

**Fix.** The salt is the whole path to it. That alone would part two generators that were seeded
alike on purpose, as for an image and its mask. So those whose states are equal share one salt.

**Cost.** Where there are several generators, each one's state is read once more for each batch.

**Test.** `test_two_transforms_draw_alike_only_if_they_were_seeded_alike`.
