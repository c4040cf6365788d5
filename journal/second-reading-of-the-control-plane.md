# A second reading of the tests and checks that changed with the control plane

By a model that wrote none of the change. Each check that was made stricter has a new lie in `test_doctored.py` or
`harness/test_checker.py`, which the looser form let pass.

| What changed | As strict as before? |
|---|---|
| The audit's `once` allows each root one plan, and not each verdict | No. A later plan could set aside a root that the first had answered, or leave the very same roots again, and a plan could act on a root that it said it left. All three fail now |
| The simulator's `epochs`, likewise | No, in the last of those ways. It fails now |
| The audit's `closings` passes over a closing that leaves some roots | No. It passed over one that came after the incident had closed. That counts as a second closing now |
| The audit accepts status 425 | No. A request that had only such refusals could be in the ledger. `actions` now treats 425 as it does 409 |
| `kube/test_policy.py`: a deleted pod of a job that allows no restart | No. It excluded two changes, where it had listed all. It lists all again |
| `stops.py`: an admission ends a stop's excuse | Stricter. Slow shadows and starved agents are judged as before |
| `run.py`: `recomputed` follows a rollback into an earlier lineage | Yes. The states are still compared with those of the batches alone |
| `liveness.py`: `gaps` | Yes. It only says more of what was not checked |
| The verifier's cached `places` and `heard` | Yes. The values are the same |
| `test_shell.py` freezes the keeper, and not the deciding process | Yes. The keeper is now the part that acknowledges, and `test_keeper.py` stops the other |
| `test_orders.py`: 5 s between records, and an amendment for an agent that is far behind | Yes. It must still end with the ledger's whole view, and new tests have the close records |
| `test_snapshots.py` leaves out `_regroups` and `departures` | Yes. Both are new, and hold only times |
| `test_switches.py`, `test_follow_drains.py` | Yes. Both compare whole values |
| `site/test_checkpoints.py` waits for the plan before it reads its step | Yes. The old ranks still save four times after that reading, and the new ones must begin at the step that was read |
| `recovery/unmoved.py`, a new way to a plan | It is no test, and was only read. It needs a hang that was already named, its replica out, and heartbeats that show the same rank still for the whole stall limit. No way to a wrong plan was found, beyond the cost that its own entry gives |

## What was tried on real processes

Three coordinators took batches from the agent's outbox, each withheld from one of them for 3 s, and a monitor's fatal records.
One coordinator was killed, or given an empty, restored, torn or unwritable disk, while another's keeper, front or deciding process
was stopped. After each repair, every acknowledged batch and post was on a majority's disks. At the end it was on all, and every
coordinator held each fatal record against its host. That was two runs, with 3,886 batches, 94 posts and 112 fatal records.

With events kept for 40 s, and coordinators that were away, restarted and restored, none of 546 copies was deleted earlier. Folders that
0.4.0 wrote open whole, and their four bundles replay to the same bytes. In a job of 640 stand-in hosts, three fatal records just after a
crowd of deaths named those three hosts alone, and every host ended with the last plan.

## Left open

- **A CUDA error on every rank names the first hosts to tell of it.** With 320 hosts that died over 0.5 s, 14 to 57 sound ones were named
  and replaced, before and after this change. A death of a device is judged at once, and only one that is already seen to be shared waits.
  To mend it, every such death must wait a moment, which would slow the verdict on a lone broken GPU. That was not tried.
  `decider/test_shared_device_errors.py` shows it.
- **A monitor's post waits for the deciding process.** `test_keeper.py` shows it.

## A later reading, of the wait for like device errors

By a model that wrote none of [that fix](bugs/verdicts/a-cuda-error-on-every-rank-named-sound-hosts.md), which mends most of the first open bug above.

- **The expected failure that became a plain test is as strict.** Only its mark went. Its hosts, gaps and assertion are the same.
- **With a real coordinator and 320 stand-in hosts,** a CUDA error that spread over 3 s named nobody. With one fatal record among the deaths, that host alone was named.
- **The wait has no limit of its own.** In the decider alone, 20 hosts of different replicas died 0.9 s apart. None was named for 18 s, and then all were.
  A fatal record still names its host at once, which now has a test.
- **Hosts that lead the whole job by 1.5 s are still named, and never cleared.** `test_the_first_hosts_are_cleared_if_the_whole_job_meets_their_cuda_error_later`
  shows it, as an expected failure.
