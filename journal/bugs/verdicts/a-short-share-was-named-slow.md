# The replica with the least work was named slow

**Found by** an independent model tester, as steps-6.

**How it showed.** Five batches went to three replicas, and each block had work that is done once. The host that came first in every step was named.

**Cause.** A replica's whole time was divided by its share.

**Fix.** The time before its first batch is not divided, and a pipeline's bubble counts in the share. Work that a round does once, after its first
batch has begun, is still divided.

**Test.** `test_equal_hosts_say_the_same_whatever_their_shares`.
