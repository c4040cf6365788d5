# Releasing the host of a long-held job rolled it back, with a verdict that named nobody

**Found by.** An independent model tester (core-t7).

**How it showed.** A GPU died, and the job was held for want of a host. After more than three time-outs the operator released that
host, as `status` advises. At once a second verdict said that the evidence pointed at no host. Its full restart did not ask the
surviving replica to save, so 60 steps were lost.

**Cause.** `no_root` stays quiet while a fault's record is open. A release voids the record, and the rank that died of it has none of
its own. The stall was by then older than the rule's patience.

**Fix.** A held verdict on a broken host whose rank has died is the stall's root until its plan comes. Bundles of rules 7 are judged as before.

**What failed.** At first the rank did not have to be dead. Another independent model tester (core-u1) released a host that trained on with
its verdict held, and a later stall with no root then got no verdict at all.

**Test.** `test_but_none_while_it_is_held_for_a_broken_host_that_has_been_released`, and `core/release_skips_the_rescue.py`.

**Cost.** None.
