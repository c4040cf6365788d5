# A bad batch visited every replica

**Found by** an independent model tester, as steps-8 and steps-8a.

**How it showed.** In an unverified loop with a global batch, three bad batches got sound hosts named. A script that skips nothing applied the NaN.

**Cause.** A share that is not finite is dealt to twins, in case its host is broken. The bad batch then spoiled each in turn, until one was left.

**Fix.** A twin computes such batches one at a time, after its own. One that is not finite there too is left out, and marks nobody else. A script
that skips such steps is still shown a NaN in the same gradients. Each rank decides by its own shard, so a shard in which that batch is finite keeps
it.

**Test.** `test_a_bad_batch_spoils_no_second_replica_in_an_unverified_loop`.
