# A tracked generator drew an item twice

**Found by** an independent model tester (clients-k19).

**How it showed.** Each calibration made a later step repeat a batch.

**Cause.** The data set's generator was in `own=` too. It was set back with the attempt, though the stream kept the item.

**Fix.** Giving an item again moves on every generator that the source holds.

**A wrong guess.** Our first test passed and the tester's script did not: its generator was a global. Those that a source's
code names are now found too.

**What the fix broke.** An independent model tester found that a resume then set such a generator back in the middle of a
block (torch-m10). One that is tracked is now left as it was found.

**Tests.** `test_a_generator_that_is_tracked_beside_its_stream_does_not_draw_an_item_twice`.
