# A shuffle buffer was drawn anew

**Found by** an independent model tester (loops-8).

**How it showed.** After one kill, 9 of 48 samples were lost.

**Cause.** Each item had a seed of its own, but torchdata read up to its place under one.

**Fix.** Random numbers run on through a pass, and a state that is only a count is not loaded: the stream reads up to it, and
checks what it reads.

**Tests.** `test_each_new_process_reads_what_the_first_would_have`, with `buffered stateful set`.
