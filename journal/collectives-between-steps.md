# A framework's script gets real collectives between steps

## The problem

The adapters told a script that it had many ranks, and gave it a world of one. A tester found six ways in which that trained wrongly or gave a wrong figure with no fault: a barrier, a broadcast, `sync_dist` after the step, a gather that nothing refused, validation divided by rank, and a logger's folder. Nearly every real script has one of the first three.

## Options

| Option | Outcome |
|---|---|
| Refuse every collective at the process group | A prototype passed three cases, and stopped every script with a barrier |
| Let values ride on the next step's sum | Reasoned only. They come a step late, which a barrier and an epoch's last log cannot bear |
| Use the twins' sockets between steps | Reasoned only. That group exists only while the driver orders a reduction, any call may be aborted, and a replacement that runs a hook late has nobody to ask |
| Meet through files in the job's folder | Chosen. `job.write` already waits for a twin until it is out, has gone on or is silent, and a record can be read late |

## What follows from it

- **Rank 0 is the lead.** Once a broadcast is real, `if rank == 0` must pick the replica whose value is sent. So the lead passes for rank 0, and replica 0 for the lead's rank.
- **A lost lead's value cannot be made up.** The others hold only placeholders, and nothing shows whether those are right. So all restart. A lead that is lost at any other line costs one replica, as before.
- **A sum of parts cannot be whole while a replica is away**, unless another runs its hooks. It counts the missing part as the others' mean. `torch.distributed.all_reduce` stays refused, since a script may train on its result.
- **Within a pass** one replica may run several ranks' batches, so the script's collectives are refused there. A torchmetric's `compute` is not: each replica comes to each of Lightning's own passes, and an extra pass's figure is thrown away.
- **Was the data divided?** Accelerate gives every replica all of it, so a real gather would repeat it. We thought of comparing the replicas' values, but equal counts beside unequal sums would give a wrong ratio. So the gather is real unless accelerate has given data in that hook. Lightning divides no stream, so there a real sum is DDP's whether the script divided it or not.
- **Two replicas may wait at different meetings**, as when only one logs a key. Each sees the other's file, and goes on without it.
- **Records are pickles**, as `broadcast_object_list`'s are. Each is [signed](bugs/training/a-meetings-record-could-run-code.md).
- **Before the trainer is made** no folder is known to be shared, so [a barrier uses the ranks' connections](bugs/training/a-barrier-before-the-trainer-waited-for-nobody.md).

## Costs

These are the training thread's CPU times for the added parts, on the 3.7 million parameters of `benchmarks/frameworks.py`, whose whole step took about 490 ms of CPU. Each is one mean of 200 calls, or 30 for the gradients. The whole step was not timed again.

| Part | When | ms |
|---|---|---|
| Looking for weights that a pass moves | Each pass | 0.21 |
| Seeding hooks alike, and putting the generators back | Each step under `Trainer`, each pass under Lightning | 0.15 |
| Seeding a collator's own generators, where it has none | Each batch | 0.005 |
| Scaling the averaged gradient | Each step with accumulation, under `Trainer` | 1.3 |
| One meeting on a local disk, less the wait for twins | Each of the script's collectives | 0.46 |

A meeting writes two small files and lists a folder a few times, so it will cost more on a network's storage. That was not measured. A script that calls no collective, and logs with `sync_dist` only in its passes, has none in its steps.
