# A joiner judged its ranks' seeds otherwise than its twins

**Found by** an independent model tester, in the [mend of ranks that drew alike](a-replicas-ranks-drew-alike.md). No release had it.

**How it showed.** A script under FSDP2 and a global batch seeded its ranks apart, and called `torch.manual_seed(7)` for an evaluation after each
epoch. After one kill in the second epoch, the sound spare ended with a `WitnessError`, and got a strike. If only one replica made that call, the next
loop was unverified with no fault at all.

**Cause.** Each process compared its ranks' seeds as each loop began. The survivors found them equal by then. The joiner had skipped the first epoch, and
found them apart, so it drew other dropout.

**Fix.** What the run's first such loop finds is kept in `Course.seed_places`, which joiners and full restarts take up. A rerun compares anew. To note the
seed at the script's first call of `phases` would have needed no state, but would have missed a seed that a phase's opening lines set.

**Still open.** If only some replicas make that call before the first such loop, they draw otherwise than the rest, and the loop is unverified. Twins
would have to agree before their first passes, and have no exchange there.

**Test.** `test_they_still_do_once_one_replica_has_seeded_its_ranks_alike_for_an_evaluation`, whose second case is that expected failure, and
`test_a_rerun_compares_its_ranks_seeds_anew`.
