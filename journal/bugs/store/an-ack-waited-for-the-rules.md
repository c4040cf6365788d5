# An urgent batch's acknowledgement waited for the rules

**Found by.** An independent model tester (crowd-1, crowd-2), and five runs on real machines.

**How it showed.** With forty faults at once, or an error on every rank, the slowest 1% of urgent batches waited 19 to 156 s
for a majority, with every coordinator up and every disk idle. Agents resent them meanwhile, and each copy that came after the
first had left a front's backlog joined it again.

**Cause.** The deciding process stored the urgent lane. A batch waited in its front's backlog, then behind heartbeats and the
rules, and its ack waited there once more.

**Fix.** A process of its own stores and acknowledges the lane ([the keeper](../../the-keeper.md)). A front passes each batch to the
decider once.

**Test.** `test_acks_come_while_every_decider_is_stopped_and_it_reads_all_later` in `tests/coordinator/test_keeper.py`, and
`test_a_resend_goes_to_the_keeper_alone` in `tests/coordinator/test_fronts.py`. A test that asserted that a frozen deciding
process acknowledges nothing now freezes the keeper.
