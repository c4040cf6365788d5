# Resizing a running job

## The problem

The number of replicas was fixed for a job's life. It is built into every rank's number, the groups, the places of hosts and the totals that a script works out when it starts. An earlier branch could resize, but lost 42 of 240 samples of a job with a global batch across a stop and a rerun.

## Options

They were weighed by reasoning.

| Option | Against |
|---|---|
| Declare the largest size at the start, and park the rest | The user must foresee it, and every report counts replicas that never ran |
| Change the job's `dp` both ways | Old events, verdicts and checkpoints name ranks that the job no longer has, so every reader needs the job as it was then |
| **The job's table only grows, and the view says how many seats there are** | Removed replicas stay in the table as retired |

The size rides on the step's sum, as a [planned move](planned-moves.md) does, so all ranks change at the same boundary. Growing is a plan that starts replicas on spares, which join as any replacement does.

## What a script sees

`job.replicas` never changes. A script multiplies by it to get its totals and its schedule, and a process that starts after a resize must get the same answers as one that started before. With a global batch, a step's microbatches are dealt to whatever seats there are, so only the speed changes. `start` with no file begins at the first size and resizes again, for the same reason.

A script that keeps its own data for each replica would skip or repeat samples. The coordinator cannot read a script, so heartbeats say whether the ranks take their data by batch number, and a resize is refused otherwise.

A job that began with one replica is refused too, since its ranks never set up what replicas need to talk.

## Checked

A real PyTorch job with a global batch grows, shrinks, stops and reruns, with ranks killed on the way, and ends equal to plain PyTorch with each sample trained once (`tests/pytorch/test_planned_work.py`).

## Found on the way

`start FILE` added a file's standbys twice, so steps had a batch too many. The test of a rerun showed it.
