# Rolling out new code: built, and not released

The product has no `rollout`. [A patch](../experiments/rollout/rollout.patch) on commit 952d9e6e holds one, with its manual, tests, fuzzer mode and audit episode. It was left out because two ways to train wrongly were found within minutes of its first outside test, and the second lies in the design.

## The problem

New code needed a stop and a start. A [planned move](planned-moves.md) already restarts a replica for nothing, and a new process is already witnessed by a twin. What was missing was a way to say what a replica runs, and another consequence for a failed witness: today that is a verdict and a strike, and a refusal ends the job.

## What was built

`firstfault rollout FILE` records a path and a digest. Replicas go one at a time, the highest first. Each leaves as in a planned move, restarts on its own hosts, and is *on trial* for its witness and four more steps. If it raises or is refused then, it goes back with no host blamed, and the rollout pauses. The first to try a script is the *canary*. A replacement runs its replica's script. A full restart puts every replica back, and pauses the rollout.

## Where the code comes from

These were weighed by reasoning.

| Option | Against |
|---|---|
| The operator restarts each agent with another command | Every turn waits for a person, and so does taking a replica back |
| The ledger carries a command | Secrets get into every backup, and an operator's token becomes a shell on every host |
| **The ledger names a file and its digest, and each agent decides whether it may be run** | The file must be on every host |

The digest is checked only on trial. If every start checked it, an edited comment would leave a job that no plan could restart. At first the folder of the ranks' own script was allowed by default. An upgrade would then have let an operator's token run any file there, at sites that were promised otherwise. So a site opts in, and only `run`, whose operator is the job's own user, has that default.

## Every replica has a trial

The first sketch had one canary, as an earlier branch had. But a file that one later host lacks would then get that host blamed, and a refusal there would end the job. Giving every replica the same trial removed a state, and costs five steps a turn.

With a trial for each, a paused rollout may leave two scripts running. Both have matched a twin, which was taken to be enough, and any file may be rolled out next. So there is no undo: that is a rollout of the old file.

| What ends a trial without blame | Against |
|---|---|
| The coordinator drops a verdict that is only about the trial | One verdict may hold a real fault too, and a rank's refusal ends the job before any verdict |
| **The agent reports no fault, and asks for a restart** | An agent that restarts just then forgets why. The replica is then restarted like any dead one, and the second time pauses the rollout |

A kill, a crash by a signal or a hang is as likely the host's, so it gets its verdict. The replacement is still on trial, and a second such failure pauses the rollout.

## Left out

- **Accepting other gradients.** Twins test each other at every patrol, flag and shadow, so all of those would have to know who runs what. The manual offered a change under `if step.number >= N` instead, which led to the second find below.
- **Keeping the script across jobs.** Under Slurm the next job's agents bring their own script, which a remembered one would silently replace.
- **Several replicas at once.** A rollout takes one restart and five steps for each replica.

## Wrong guesses

- That a bad script can fail only by itself. Twins make several checks together, and all raise the same refusal, so another `global_batches` ended the job. Such refusals are now marked as joint, and twins that are not on trial treat them as a failed sum. If the cause was not the new script, they meet it again without that replica.
- That comparing `global_batches` in a group's first step is enough. That step is the witness, in which the new process does not yet use its own number. It is compared in every step of a trial.
- That two replicas can tell who made the wrong update. They can only while one counts as a joiner, so a replica on trial counts as one throughout.

## What held

| Where | What |
|---|---|
| Virtual time, 34 tests | No step short with a standby. A coordinator's crash or a host's death at several moments. Bad scripts taken back with no verdict or strike |
| Real PyTorch under `run`, 4 tests, once at that commit | A sound script with a rank killed half-way, ending equal to plain PyTorch with no full restart. Seven bad scripts taken back |
| A site with three coordinators, before the mends below | A host powered off on trial and after it, with a coordinator's crash. A stop, a rollback, a resize and a full restart |
| The fuzzer, before the mends | 0 of 48 runs failed. Two later batches were cut short, with no result |

The audit's episode was never run. Nor were streams, pipelines on real PyTorch, the integrations, or a GPU.

## What an outside test and a second reading found

| Find | In the patch |
|---|---|
| **A canary trained alone.** Its twins lost power just after its first, wrong update. It passed its trial with nobody to compare with, and saved wrong weights. With two replicas that takes one fault | Mended: a canary is no holder for a sit-out, a plan or a rescue. Tested only in virtual time. It can still be a joiner's donor |
| **Two scripts that have parted train together.** A rollout that was paused at one of three replicas reached `N`, and averaged two losses for over 110 steps while `status` said that all was well | **Not mended.** `status` now asks for an operator, but the job trains on the mix |
| **A trial only samples.** A script that is wrong in one batch of twenty passed all three trials | **Not mended** |
| Once scripts part, the minority loses comparisons, and its sound hosts would be named | Half mended: while scripts are mixed, a lost comparison gets no verdict, so a host that really is wrong gets none either. A replacement whose witness differs is still struck |
| The new script's total of steps is ignored, even after a full restart, with exit status 0 | Not mended. The command now says so first |
| The default folder widened an operator's authority at every site | Mended: a site opts in |
| `job.stop()` in a script on trial ends the job | Not mended |
| A later job silently runs the agents' own script, even past `N` | Not mended. The manual says so |
| A script that is overwritten in place leaves no old code to go back to | Not mended. The manual warns of it |
| After a pause, the history says "leave: no move" | Not mended |

## What a sound design needs

This is reasoning, and none of it was tried.

- **A mix must not last.** A pause should take every updated replica back, or the job should stop at a step that the ledger names.
- **A change to the numbers must begin at a step that the ledger decides,** once every replica has the script. A number that the user writes into the script cannot know that.
- **Comparisons must know who runs what.** A difference between two scripts is the script's, and one within a script is a host's. That holds for witnesses too.
- **A canary's state must reach nobody**, as a donor's or a writer's, until a twin has compared it.
- **What a script cannot change must be refused by name,** as `checkpoint_steps` and the folder are: the total, and settings that the tracked state overwrites.
- **The job must remember its script,** so that a later start on another one is at least told.
