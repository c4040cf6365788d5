# A later pass had another order in a new process

**Found by** an independent model tester (loops-9, loops-10, loops-11, loops-12).

**How it showed.** After one kill in the second pass, 4 to 15 of 48 samples were lost, under persistent workers, a shuffle in
place, or a generator of the source's own.

**Cause.** The order was taken to follow from the global seed and the pass's number.

**Fix.** A place holds the source's generators and counts as the pass began, and whether it reorders a sequence. A new
process puts those back, opens earlier passes where that is needed, and compares digests. A generator that is made with no
seed gets one from the stream. [The design](../../a-count-is-not-a-place.md) has the options that lost.

**Tests.** `test_each_new_process_reads_what_the_first_would_have` and
`test_a_source_that_gives_other_samples_than_had_counted_is_refused`.
