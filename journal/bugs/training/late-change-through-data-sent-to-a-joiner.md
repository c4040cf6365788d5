# A weight that the passes began to change was sent to a joiner half changed

**Found by** the developers, as a stated limit (K13).

**How it showed.** A donor's snapshot shared a large weight's memory. If the passes changed that
through `.data`, the joiner got the change and then made it again.

**Cause.** No version counts such a change, and weights were hashed only in a loop's first attempt.

**Fix.** Every attempt at whose top a snapshot is taken hashes them, which is every step while a
twin is away. Later snapshots copy the weights that changed. The hash is now made on the device.
These weights are kept apart from those that make a loop unverified, or one flipped bit in a pass
would switch off the comparison that is to find it.

**Cost.** Two more reads of the weights in such a step.

**The very step in which the change begins** was still wrong, since no step had shown it yet. On real processes the joiner halved a weight twice,
its gradient counted, and the job ended at 0.4106 in place of 0.4085. The comparison at `reduce()` mended its weights, but not its gradient.
Now each copy says how many large weights the donor knew to change. If that comparison fails and the number has grown, the joiner starts again
before it offers anything, with no host blamed. That costs one restart of its replica.

**Options.** Nobody has the weights as of the top any more, so the attempt cannot be run again. Leaving its gradient out needs all its replica's
ranks to agree. A copy of all weights at each top would double their memory while a twin is away. None of those was built.

**What failed.** A first test never got the joiner into that step, and the fix was put aside for it. The survivor has to wait for the joiner
within the step before.

**Tests.** `test_a_later_change_of_a_large_weight_through_data_is_not_sent_to_a_joiner`, and
`test_a_joiner_that_was_sent_a_weight_as_the_passes_began_to_change_it_does_not_count`.
