# A source that carried a place from pass to pass began again

**Found by** an independent model tester (clients-n17).

**How it showed.** After one restart, 256 of 480 samples were distinct: with crops from a worker's own generator, a cursor, or a second iterator.

**Cause.** Only indices or labels are compared, since augmentation need not repeat.

**Fix.** A place keeps digests of the first item of its pass, and of the first pass. If a resumed pass begins as the first did, and had not,
it is read to its end in that one's stead, and so are the passes between. It must then begin as it had, or is refused.

**Options.** Reading earlier passes whenever contents differ would read a whole run again for ordinary augmentation. Starting afresh
after the look would leave a second iterator one item ahead.

**Cost.** Such a source is read from its start by each new process.

**Left.** One that begins again with other contents, as under a new shuffle or noise, still looks like augmentation
(`test_so_does_one_whose_items_have_noise`, an expected failure). We tried reading the earlier passes whenever the first item differs.
That test then passed. But a sound source with unseeded noise, resumed in its 21st pass, read 2,001 items in place of 6, and was then
refused. Until it has read them all, a new process sees the same of both: equal labels, and contents that match no recorded item. Even
without the refusal, each replacement in such a job would read the whole run again.

**What the fix broke.** An independent model tester found that a setting which went off, on and off was refused (torch-p11). A part that is
still as at first after all earlier passes carries nothing, and now passes.

**Tests.** `test_a_source_that_carries_a_place_from_pass_to_pass_goes_on_from_there` and the test after it.
