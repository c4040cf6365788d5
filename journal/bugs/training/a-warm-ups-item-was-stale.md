# A warm-up's item was trained on in the next phase

**Found by** an independent model tester (clients-q2).

**How it showed.** A replacement joined at a loop's end, and its next batch had the labels of the task before.

**Cause.** A stream gives an item again as it was made, though the script has since changed the data set.

**Fix.** If the source's settings have changed between the two attempts, a loader with no workers fetches the same indices again.

**Options.** Reading the pass again would move a live source's cursors twice. Restarting the replica would keep it out for good where
phases are shorter than a start.

**Left.** An iterable source cannot make an item twice, and workers make theirs ahead under DDP too. Those keep the old item.

**What failed.** We dropped such an item, and had the stream come to its place again as a new process would. A source with a cursor of its
own went on rightly. One that reads an iterator which it cannot open again was refused, though it is sound. The expected failure still
failed, since its setting is in a closure, where no change is seen.

**Test.** `test_an_item_that_did_not_count_is_made_again_under_the_next_phases_settings`, whose iterable case is an expected failure.
