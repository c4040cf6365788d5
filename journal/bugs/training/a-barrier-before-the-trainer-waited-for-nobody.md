# A barrier before the trainer waited for nobody

**Found by** a model that mended the adapters' collectives, as what that fix had left.

**How it showed.** Rank 0 prepares data, and all read it after `barrier()`, before the `Trainer` is made. The
others did not wait, and read what was not there yet. Within `main_process_first`, every replica went first.

**Cause.** Meetings pass through the job's folder, which only the trainer names.

| Option | Outcome |
|---|---|
| Join the job at the first barrier | Reasoned only. Joining needs the folder, and changes what a start-up is allowed |
| Keep connections of its own open until the trainer is made | Reasoned only. A pool that the script forks would hold the port |
| Open the ranks' connections for each barrier, and ask how far the other is | Chosen. A rank that has joined answers the same question, so no message has to arrive |

**Fix.** `integrations/early_barriers.py`. The first replica waits for all that are to train, and they wait for it or
for its replacement. A process that comes to a job that already trains passes at once. `main_process_first` now uses
the barrier, before and after the trainer is made.

Waiters show whom they wait for. Without that, a suspended rank got no verdict in 120 s, where it had one before. With
it, a rank 0 that sleeps for 80 s is named as the origin, with no plan, and the incident closes as resumed. That is as before.

**Cost.** About 0.15 s for each such barrier, with three ranks on a busy machine.

**Tests.** `test_a_barrier_before_the_trainer_is_made_waits_for_the_other_replicas`, and on real processes
`test_all_wait_for_what_rank_0_prepares_before_the_trainer_is_made_though_it_dies`.
