# A fault needed a third copy of the gradients

**Found by** an independent model tester, as cuda-4.

**How it showed.** With `buffers`, the survivor that took a lost batch ran out of memory, and so did the next. A run on an H200 confirmed it.

**Cause.** A second round cloned what the first had left.

**Fix.** The buckets hold it, and send nothing early meanwhile. Only a bucket in host memory that a sum may yet write to is not lent.

**Test.** `test_lent_buckets_hold_earlier_rounds_and_are_summed_again`.
