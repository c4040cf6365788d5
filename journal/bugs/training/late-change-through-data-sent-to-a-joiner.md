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

**Still open.** A change is learned from the first such step, so a copy that is served in that very
step is as before. Only a copy of all weights at each top would close that.

**Test.** `test_a_later_change_of_a_large_weight_through_data_is_not_sent_to_a_joiner`, whose case
of one step is an expected failure.
