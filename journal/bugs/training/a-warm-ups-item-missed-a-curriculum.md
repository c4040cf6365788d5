# A warm-up's item was trained on under a later step's settings

**Found by** an independent model tester (clients-t7).

**How it showed.** Each block set its data set's level from `step.number`. A replacement trained step 13 on an item that was made for step
10.

**Cause.** Settings were compared only once, at the next top, before any block had set them.

**Fix.** They are compared at each top until the item is taken. What a block sets before its first read is compared with what the item was
last taken under.

**Options.** Comparing all settings at the read would make an item again in each repeat, if the data set counts its calls or the block sets
a flag back.

**Tests.** `test_so_it_is_if_a_later_block_sets_them_otherwise`.
