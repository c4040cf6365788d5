# A fault changed the masks of a seeded collator

**Found by** an independent model tester (trainers-23).

**How it showed.** The weights ended 0.045 from those of the run with no fault.

**Cause.** Only the global generators were seeded for each batch.

**Fix.** So is each generator that the data set or the collator holds, within three objects. It is
put back afterwards.

**Test.** `test_a_collators_own_generators_give_a_batch_the_same_whatever_was_read_before`.
