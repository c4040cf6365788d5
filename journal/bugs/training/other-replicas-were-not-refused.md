# A rerun with other replicas was not refused

**Found by** an independent model tester (loops-17, loops-18).

**How it showed.** Three replicas resumed the streams of two, and lost 16 of 96 samples.

**Cause.** Only a read of `job.replicas` before the loop counted.

**Fix.** Before the job starts, each stream reads its pass from the start, and must find the same length and items. A bare
loader is judged by its sampler's `num_replicas`.

**What failed.** Refusing every bare source stopped a sound generated loop, whose replicas have a file each. So a bare source
of the script's own that divides by `WORLD_SIZE` is still not seen.

**Tests.** `test_a_rerun_whose_data_is_divided_among_more_replicas_is_refused` and
`test_a_place_shows_whether_the_data_is_divided_as_before`.
