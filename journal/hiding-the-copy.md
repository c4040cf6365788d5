# Hiding a joiner's copy behind a step

## The problem

A joiner's passes began only once it had the weights, so every survivor waited that long in the step's reduction. A host's eight ranks take 48 GB through one address. In the simulator that was 1.35 s of lost time for each fault, which is nearly all of it.

## Options

A replica that starts late stays late, unless it skips work or does work that is worthless.

| Option | Outcome |
|---|---|
| Send the weights over the twins' NCCL communicator | Not built. It takes 0.7 s to form, which the copy now overlaps, so the wait would still be 0.8 s |
| Let each layer wait for its own weights | Not built. The first microbatch needs them all within moments |
| Run the first step on old weights, and take the warm-up as the witness | Not built. It misses untracked state that changes before the join, and a replica that sat out has no warm-up |
| Run the first step on old weights, and be a witness in the second | Chosen. It is as strict as before, for one more replica-step |

The second step needs the lender's inputs. I first meant to send them with the first step's reduction, where a wait is abortable. But a stream would then be read before the script's update. So the joiner asks for them at its top, and its ranks agree that all have them. If not, the step after is held for a look.

Every rank of a replica must choose alike, and stages differ in size. So any rank asks for hiding on its vote, and the answer travels in the copy. A load can run the script's code, which would see old weights, so the state is loaded onto itself once they have all come.

## When it is off

It pays if the wait, times the replicas, is more than a step. It is also off for a planned move, which is to cost one replica-step, and in an unverified loop. With global batches, twins would have to run the joiner's share for one more step, which can cost more than the copy. So the frameworks' integrations still wait.

## Figures

| | Waited for | Hidden |
|---|---|---|
| Lost time for a dead GPU, 16 simulated replicas, 10 s steps | 1.35 s | 0.07 s, of which 0.05 is an estimate for the small tensors |
| The pause at a rejoin, two real replicas with 1 GB of weights, on busy cores (`benchmarks/rejoin_pause.py`) | 0.52 and 0.67 s | 0.38 and 0.23 s |

The whole copy must still end within the step, or the survivors wait for the rest. The simulator's takes 9.8 of its 10 s.
