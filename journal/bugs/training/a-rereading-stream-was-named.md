# A stream that read up to its place was named as hung

**Found by** an independent model tester (loops-32).

**How it showed.** A rerun had 70 s of a pass to read again, and its host was swapped.

**Cause.** Skipping an item was no move.

**Fix.** Each is a declared section of its own.

**Tests.** `test_each_item_that_is_read_again_is_declared`.
