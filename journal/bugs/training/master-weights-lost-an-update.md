# With master weights, a withheld NaN lost the update

**Found by** an independent model tester (numbers-14).

**How it showed.** The step updated nothing, and its mean was added to the next gradient.

**Cause.** The others' mean was put where the gradients had been at `reduce()`, and the script had
moved them.

**Fix.** It goes where they are now. A master is found by its value, which rounds to its weight's. A
loop that has once stepped on a NaN is given the mean at once from then on, so only that first
update misses its clipping (K11). Giving it at once always would end K11, but a loop that skips bad
steps would no longer train as under DDP. Masters in one flat tensor still lose that first update.

**Test.** `test_the_others_mean_reaches_master_weights_in_place_of_a_nan`.
