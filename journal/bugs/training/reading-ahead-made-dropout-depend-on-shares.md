# Reading ahead made dropout depend on the shares

**Found by** an independent model tester (scripts2-9 and 9a).

**How it showed.** Under `step.rounds`, a framework listed a round's batches before it computed them, or fetched one
ahead. One kill then moved the final weights by 0.016 and 0.0087, where the manual promises 1e-12.

**Cause.** Each batch was seeded as it was given, and the replica's own generators came back after the last. So
such a pass drew a later batch's numbers, or the replica's.

**Fix.** The replica's generators come back only as the round ends, so a round of one batch is right however it is read.
In a longer round, a backward pass after the iterator's end, with numbers drawn since then, shows the mistake. That
step is run again, and each batch has a round of its own from then on, as after an edit of the gradients. The kill now
moves the weights by 5.6e-17. A script that reads ahead and draws nothing keeps its rounds.

**Options.** Seeding the nth forward pass as the nth batch would keep whole rounds. But a batch may have several
passes, so that would be a guess.

**What remains.** A pipeline's schedule cannot run rounds of one, so with `--pp` above 1 nothing has changed for longer rounds.

**Cost.** Such a script runs one step twice, and its sums no longer overlap the backward pass. Every round of several
batches reads the generators once more, which took 0.045 ms on a CPU.

**Test.** `test_passes_that_draw_after_reading_ahead_are_seen_and_then_draw_as_their_batches`.
