# A rerun with other replicas was not refused

**Found by** an independent model tester (loops-17, loops-18).

**How it showed.** Three replicas resumed the streams of two, and lost 16 of 96 samples.

**Cause.** Only a read of `job.replicas` before the loop counted.

**Fix.** Before the job starts, each stream reads its pass from the start, and must find the same length and items. A bare
loader is judged by its sampler's `num_replicas`.

**What failed.** Refusing every bare source stopped a sound generated loop, whose replicas have a file each.

**The second fix.** That left a source of the script's own that divides by `WORLD_SIZE`. Comparing its attributes between runs
would miss a stride that is a global, or is applied to a `Counts` in the block. So the read of that variable is now noted, as is
one of `job.replicas` before `reduce()`, and the checkpoint keeps that, since a source may ask only as it reads. A copy of the whole
environment does not count, nor does a tally beside `step.batch` or a stream.

**Cost.** A script with a bare source that reads `WORLD_SIZE` only to print it is refused too, when its replicas change.

**What it broke.** An independent model tester found that such a read could no longer be compiled (torch-p13). There it is now
not noted.

**Tests.** `test_a_rerun_whose_data_is_divided_among_more_replicas_is_refused`, the test after it, and
`test_a_place_shows_whether_the_data_is_divided_as_before`.
