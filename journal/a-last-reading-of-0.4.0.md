# A last reading of 0.4.0

A second reader, a model that wrote none of it, read every change to source, tests and checkers after 8fca5fae, and two older ones that nobody had read. It also held the shortened manual against the long one. This is by reading, unless it says that something ran. It ran no test of real processes.

## Finds

| Find | What became of it |
|---|---|
| **A copy of a Lightning run deleted the original's best file.** The [notes of lost files](files-of-lost-steps.md) held whole paths, and went with the copy. A test of seven lines showed it | Mended, and that test passes. Its author found and mended the same in the removals that are put off |
| With no quorum, a disk with room for one more checkpoint now takes one save, where it took several | [Accepted](deleting-what-may-be-named.md). No saved step is lost |
| A [rollout](rolling-out.md)'s canary passed its trial with no twin alive. A run in virtual time showed it | Mended in the patch, and five such runs then passed. Rollouts were not released |
| Two scripts that parted would have had sound hosts named | Half mended in the patch |
| By default, a rollout took back 0.3.0's promise that a coordinator cannot choose the ranks' command | Mended in the patch |
| The manual still said that the chart's ranks run as their agent does | Mended |
| The false note of a shared outage lost its row, though one case is still an expected failure | Sent to the README's owner |
| Only a replica that may write now restarts a rehearsal. If the lowest one drops out or returns just at that step's top, nobody may, and a sound script's rehearsal then fails | Mended: the restart may also come at a later step of its round. The reader did not see that mend |
| A lapse is now as old as its host's silence, so a neighbour whose agent has long been down no longer shows that a switch flapped | Accepted. The other neighbours still do |

The reader first said no to rollouts, and yes after their mends, if the mix of two scripts became a known issue. That was too lenient, since it left wrong training behind a warning.

We found no loss in the marks of cleared saves or in thinning. A replaced lead cannot remove a live job's files, since it must take a turn. The change to `elimination.py` only puts verdicts off. It leaves final bundles as they were, and a suspended rank still gets only the time-out.

## Changed checks

| Change | Judged |
|---|---|
| `test_scenario_passes` counts standbys from the scenario's file | As exact. It no longer goes by the file's name |
| f8b76370: the cost of an untimed restart loses its expected failure | Stricter. The bound of 4 s is the same, and it also wants a range and a goodput under 1 |
| Generated loops allow two twins to repeat after a checkpoint | Eased, and accepted. It needs five replicas and one batch, as the manual says. Two batches, three twins and four replicas still fail |
| The folder's model has six new worlds | Stricter. Where a deaf writer thins, only what a plan names must be whole, which is all that a restart needs. Those worlds have one shard |
| Lightning's fall back has two more savers | Stricter |
| The kept folders' test shares its ending with a new one; `place` reads its metadata from the file | The same assertions |
| The year's benchmark allows a fault two plans, and dates its lines | Accepted. No count of plans was promised. Each root must still leave, and the verdicts must be exactly the faults' |
| The demo's fault comes after a step, and not at a time | Accepted. Its test wants the same words |
| Steps are held while a retiring replica is killed | Accepted. That kill no longer lands in a pass, but the test's other kills may |
| The table of lanes gives widths | Stricter |
| A full log must later take its held lines | Stricter |
| The chart's tests enforce `baseline`, or turn `protectKeys` off | Accepted. The default is now a root agent, and its admission has a test. No job under `restricted` runs on real kubelets any more |
| The tests of shared outages and late heartbeats lose their expected failures | The same assertions |
| The decider's test site returns a record's effects; the shared outages' set-up is a helper | No assertion changed |
| In the rollout's patch: plans for a rollout need no root, and a canary is no survivor | Accepted. Each applies only after an operator has asked. Its fuzzer skips the twin run once a rollout has made a plan, as after a resize |

## The last changes

Another second reader, a model that wrote none of them, read the changes to Python files after 1f4232f9. It read the lock and the backup's wait before they landed. It ran the linter on one file, and no test.

| Change | Judged |
|---|---|
| The backup's test waits for every API before it kills a coordinator | As strict. No assertion, limit or workload changed, and c2 still misses 20 batches and a record. Each API must now also answer with a majority behind it |
| A rehearsal's restart may come at a later step | Accepted. All later steps of a round claim the same file, which outlasts the restart, so a round has no second one. The kill's file is as it was |
| The test of that restart | Stricter. It also begins a step late, and wants exactly one restart in the rest of the round |
| The classifier is built under a lock | Accepted. We found no fork while it is held: a coordinator forks before it serves posts, agents, `run` and the simulator build it first, and `analyze` does not take the lock. A thread that waited builds a second classifier, which costs only time. As read, the imports were out of order and failed the linter; its author was told |
| Five new expected failures | Accepted. Each is strict, names its exception, and has a twin case with no mark. No older test gained a mark |
| Other tests that take one API's answer for all | One found. `test_every_screen_tells_one_story_of_a_hang` opens c0's page once any coordinator says that the job trains. Ranks must start first, so the risk is small. This was a search, and left out `tests/bugs` |

## The manual

No promise in `docs/promises.md` had changed, and every undecidable case that earlier readers accepted was still stated. The list of plans with no root had never included a resize, and now does. These were lost, and are back:

- **Verdicts.** A dropped flow over RDMA; no early name when most hosts leave; a hang on a host with no agent; a diagnosis with no partner.
- **Training.** A batch too large to record; two replicas that differ by design; a stream with no sampler; a place kept outside a stream; a failure after the last step; a loop left through `islice`.
- **Restarts.** None while no host is heard; the later checkpoint that a reboot may load; a host on probation for wrong numbers.
- **Sites and `run`.** How far the list of coordinators may grow; Slurm's `PrivateData` and last save; a removed run folder; output after a signal; renames in a rehearsal; output on a full disk; a pod that is deleted by force; costs that are unknown.

The pages on configuration, performance and the simulator were not compared, and those on Transformers and Megatron only in their limits.
