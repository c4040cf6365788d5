# Repeats piled up in `reduce(buffers=...)`

**Found by** an independent model tester (numbers-2).

**How it showed.** With no fault, weights were 0.059 off after five steps. Calibration's three
passes were all applied.

**Cause.** A rewind put back only the parameters' gradients.

**Fix.** It puts the flat buffers back too, and a joiner is sent them. Zeroing them would have been
free, but wrong for a loop that accumulates over steps, so one that is not zero at the top is copied
there. That costs its size in memory for a script that clears it before its passes. Before the first
`reduce()` they are unknown, and are taken to have been zeros. Checkpoints still lack them.

**Test.** `test_flat_gradients_keep_what_earlier_steps_added_and_no_repeat`.
