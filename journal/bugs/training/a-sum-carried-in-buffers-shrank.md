# A sum that was carried in `buffers` shrank

**Found by** an independent model tester, as steps-4.

**How it showed.** An update at every second step had 0.55 of the right norm.

**Cause.** The carried part was in every replica's buffer, so it was summed, and divided by the batches.

**Fix.** It is refused in the second step, and told to raise `global_batches`. Passes that write to a buffer by hand may add to it or overwrite it,
and on zeros those look alike. So a script that overwrites a buffer which it never clears is refused too.

**Test.** `test_every_division_gives_what_plain_pytorch_does`.
