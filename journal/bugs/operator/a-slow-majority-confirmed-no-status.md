# Under a slow majority, train.sbatch asked for no checkpoint and `run` never began

**Found by.** An independent model tester, as tools-t7 on real Slurm daemons, and tools-t8.

**How it showed.** With 180 ms between coordinators, actions took 1.6 s. But the time limit's warning brought no `stop`, and every step was lost.
`run --config` started no rank, and printed nothing.

**Cause.** Both act only on a status that a majority has confirmed, and a read waited 0.12 s for that.

**Fix.** A read may ask to wait longer. `run` and the batch script allow 5 s, once a quick answer has come unconfirmed from a coordinator that has a quorum.

**What else was weighed.** Raising the limit for every read would slow `status` and the page in a storm, when operators most need them.
Asking for the stop with no confirmed look could end the next user's job.

**Test.** `test_patience_gets_a_slow_majoritys_confirmation`, `test_a_slow_majority_is_waited_for` and
`test_at_a_site_it_waits_for_a_slow_majority_to_confirm_the_ledgers_end`, each seen to fail without the fix, and both cases.
