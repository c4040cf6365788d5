# An untracked average of the weights began again

**Found by** an independent model tester (loops-42, K1).

**How it showed.** After a full restart, the exported average was 0.09 from a plain loop's.

**Cause.** Nothing that is tracked reads it, so no comparison shows it.

**Fix.** At the tops of a job's first five steps, live tensors with the shapes of four parameters are sampled. One that is not
tracked, and twice in a row moves one fraction of its way to the parameter, is refused. Tensors are matched by value, since
`a = 0.9 * a + 0.1 * w` makes a new one.

**Options.** We had argued that this looks just like a running mean for the log. That holds for any tensor that changes in
place, but not for one that follows a parameter element by element. Following data through a dispatch mode would be exact, but
changes how compiled and fused optimizers run.

**Sound twins.** Under a constant gradient, last step's copy moves just half of its way to the weight, and so does a mix with
the first weights. So a move that is parallel to the weight's own is passed over. A tracked object may give its average as a
clone or a list, so nothing is refused if such objects hold enough numbers for one.

**Cost.** Six searches of the heap in a job's life.

**What no fix can tell.** A single running number, a best score or a counter is kept by the same lines whether it is only logged or is
later exported. `test_an_average_that_is_not_tracked_is_kept_or_refused` has one, as an expected failure. An average that begins
after the first steps, or is in NumPy, is missed too. Looking later would refuse a long run whose checkpoints a mended script
no longer fits.

**What the fix broke.** An independent model tester found that an average in a tracked module's buffers was refused,
since our own clones of those buffers move as it does (torch-p1). A tensor with a tracked one's values is now passed over, and so is a
parameter that has a tracked average.

**Tests.** `tests/pytorch/test_averages.py`, `test_an_average_of_the_weights_that_is_not_tracked_is_refused` and loops-42.
