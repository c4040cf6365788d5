# A limit hid that a total was counted from `job.step`

**Found by** the project's own review.

**How it showed.** A rerun at step 25 of a phase to step 40 asked for `min(job.step + 20, 42)`, and trained to 42.

**Cause.** `min` returned the plain limit, which looked like a raised total.

**Fix.** We had taken the two for the same evidence. But `min` must compare the sum with the limit, and the sum now notes that.
On the way we saw that such a number had another digest than its copy, if the script tracked it. It now has that of an `int`.

**Tests.** `test_only_the_same_count_from_a_later_step_is_the_same_loop` and
`test_a_step_that_the_script_tracks_has_the_digest_of_its_copy`.
