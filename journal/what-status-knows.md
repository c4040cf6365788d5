# What `status` knows

## The problem

[The outside check](outside-check.md) found four wrong answers in 30,137 confirmed reads. Two earlier runs had each
led to one more condition in the same test, which was "has a heartbeat lately said that a rank moves?".

| Answer | Cause |
|---|---|
| `stalled`, and once `held`, amid steps: 931 reads | A coordinator that had started or woken had heard no move, because it had heard nothing |
| `training` for 2 s of a stall | One rank moved, and a rank counts as moving for the settle time after any move |
| `training` for the first 16 s of a stall | Not caught again. An agent that has seen only one round may take a stall in it for usual, up to the 10 s that it was told. Its ranks then count as moving for 15 s, and a heartbeat holds for 1.25 s more. The sum fits |
| A slot beside the members from before it | The quorum was read first, and the ledger was then read further |

## The model

The answer has three values, and rests on an unbroken run of heartbeats from hosts that train. A stall needs a host
to have said so. Without such a run the condition is `unheard`. `recovery/outlook.py` holds this, and no rule reads it,
so no verdict or plan changed. A heartbeat gained two flags: whether the ranks that count as moving only wait, and
whether a rank has stopped outside any operation.

A confirmed read now looks again until its live view is as of the same slot as its ledger.

| Option | Outcome |
|---|---|
| Ask the other coordinators | Not tried. It puts a round trip on every read, and all may have restarted |
| Mark the answer as stale | Not tried. That mark speaks of the ledger, and the condition would still be false |
| Say `unheard` until each host has had its turn | Chosen. It lasts about 1.5 s after a start, of which 0.9 s is for heartbeats that may have been queued |
| End a stall only when some rank is seen outside an operation, and call it a stall when some are stuck and the rest only wait | It passed the audit's `unchanged`, `changing` and `defaults`, and was wrong. Within ten minutes the fuzzer drew a healthy script whose passes are 7.5 s operations, and it read as stalled for all of its 450 s |
| Doubt a rank's word only while another has stopped outside any operation, or a host is unheard | It mended that, but gave up the stall in which every rank is inside an operation and one stirs |
| The same, and also doubt the first move of a stall while other hosts are stuck | Chosen |

My wrong guess was that a healthy job always has some rank at work. A heartbeat cannot tell a long operation from a
wait, so only a rank that waits on nobody, or one that is missing, is evidence against the others' word.

## What the fuzzer added

- The only replica with the state was cut off and trained on, while its joiners were heard and waited. That read as
  stalled for a minute. `unheard` now goes by the replicas that hold the state.
- Most of the last nine steps had held a pause, so their median accounted for an 18 s stillness between 2 s steps.
  `quiet` now goes by the quickest of them.
- In the audit, a coordinator that woke said `quiet` amid steps, twice. Stillness is now counted only up to the latest
  heartbeat.

## What is still wrong

- If every rank is stuck inside an operation, a second stir in the same stall reads as `training` for as long as that
  rank counts as moving. That is the settle time, or its usual stillness. Healthy jobs with long operations look the same.
- A rank that hangs in Python before its agent has seen a round counts as working for the step that it was told, and 5 s more.
- The simulator's checker bounds `training` and `stalled`, but not `unheard`. Unit tests bound it.

## The runs

One cluster at a time, with 165 failures or more each, on 32 cores at a load of 50 to 120.

| Model | Clusters | Found |
|---|---|---|
| The old one | `unchanged` | 13 false stalls in 3,256 confirmed reads |
| The one that wanted a rank at work | `unchanged`, `changing`, `defaults`, `healthy`, `unchanged`, `plain`, `shared-hosts`, `one-spare` | Nothing |
| The chosen one, at `bedb63e` | `unchanged`, `changing`, `unchanged` | Nothing in `status`. In `changing`, a newcomer that had yet to catch up refused an `evict` with "the job does not know spare0" |
| The same | `defaults`; and `changing` again with its seed, at `f736778` | Nothing |

That refusal was the same mistake in a write: not having heard was taken for an answer. A refusal now stands only if it is
given again after a majority has confirmed the ledger.

In virtual time, 100 healthy runs at `83707ca` were read 79,252 times by both the old test and the new. The old one said
that the job moved and the new one did not in 463 reads. Both said that it did not in 11,069, as those runs have long
pauses that their scripts do not declare.

With the chosen model, 200 runs of `everything` from seed 94000000 and 100 of `healthy` from 95000000 broke no check.
That is far too few to show a rate of 4 in 30,000.

## What the last runs under Slurm found

- A job that had finished was marked as cancelled. Slurm killed a watcher's `sleep` first, and its `scancel` then ran.
- The test's loss of power sometimes ended the agents on every node. `srun` has a helper that kills the step when `srun`
  dies, and it could outlive `srun` by a moment. Killing `srun` alone on purpose gave the same result. Stopping everything
  first was not enough, since the kernel wakes stopped orphans. Children now die first, and four runs of four passed.
- So a real `srun` that is killed ends every agent. The batch script does not notice, and keeps its allocation.

## The age of the last step

Two of the wrong answers above had one cause: `training` rested on whether a rank *counts* as moving, and nothing looked at what had been finished.
A job that tells its steps is now `quiet` once its last step is older than twice a step and a settle time, however its ranks stir. Every screen gives that age.

A script with no hints was given 5 s, which is two and a half of the 2 s steps in the hang that showed this. It now has 3 s. `quiet` no longer says that the pause is
"declared or usual", which was false for that hang. It gives the age, which is always true, so a healthy pass of 4 s loses nothing by reading as quiet.

Stuck ranks that stir in a script with no hints still read as `training` after each move. Heartbeats do not count such a script's finished operations, and I did not add that.
