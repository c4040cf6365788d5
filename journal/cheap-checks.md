# Making the checks on numbers cheap

## The problem

At five faults an hour, checks and not faults decide whether a job keeps 99% of its time. They took an estimated 1.9% of a 10 s step: 0.8% for the patrol, 1% for reading gradients and weights, and 0.1% for false alarms. Each rank also gathered every twin's measures at every step. The roofline is one pass in 240, which is 0.41%, and one read each of the gradient, its mean and the weights, which is 0.06% for 6 GB at 3 TB/s.

## The patrol

| Option | Outcome |
|---|---|
| Own batch, a neighbour's, and the own again | The old form. Two more passes, two more votes and a second sum |
| A neighbour's batch first | Its inputs exist only at the top of the step, where no rank may wait for a twin |
| Guess those inputs a step early | A stream would be read before the script's update, which can change what it gives |
| All compute one common batch first, from the last step's inputs | Chosen. One more pass, and no vote: 0.41% in place of 0.83% |

I had assumed that a repeat must be of a batch that counts. It need not: a lasting error shows in any batch. If the common batch shows nothing, or two replicas disagree on it, the old form follows. The price is that an error which comes in only some passes now has one pass to show in, where it had three.

Two mistakes are worth keeping. The state's digest must be taken after the common pass and not before it, or a script that sets its rate at the top of the block is refused. And the lender was at first the lowest replica that a shard had heard of, which is not the same in every shard.

A replica that was back from sitting out used to hold everyone for two passes. It is now a witness, which costs one replica-step.

## What twins gather

Medians do not merge, so I meant to merge each tensor's largest norm and crest. But a score against the past alone is an upper bound on the true one. So each rank knows by itself whether it could be flagged, and a merge keeps only those ranks and a sample of eight. Whenever a review of that asks for anything, all are gathered, so the rules did not change. A sound patrol of 1,024 replicas gathers within 1% of the bytes of 8. The pure tests passed while every real rank outside the sample crashed, looking for its own entry.

## Reading less

These are for 97 MB in 69 tensors of 32 bits. Times are CPU time on one core of a busy machine, in three alternating runs. Operations and passes are counted on a device's path, with CPU tensors.

| | Before, ms | After, ms | Operations | Passes over the bytes |
|---|---|---|---|---|
| The gradient's measure | 19, 18, 22 | 18, 20, 17 | 560 to 109 | 3.1 to 3.2 |
| Its mean, which needs no norm or peak | 18, 18, 19 | 10, 10, 12 | 560 to 56 | 3.1 to 1.2 |
| The weights' hash | 4.4, 4.9, 4.1 | 4.3, 3.7, 3.8 | 1,243 to 49 | 34 to 1.4 |

A bare sum of those bytes takes 2.4 to 4 ms. On a CPU the sketch's product is bound by arithmetic, at 8 ms for four rows of signs and 4 ms for one. Multiplying from the other side took 5 ms in a trial, and is the next thing to try. Where a device can multiply 16-bit numbers into 32, no wider copy is made, which had tripled the passes.

A device's hash was 34 passes of SplitMix64. An exact product of bytes with a random matrix now leaves 1/128 of them to be mixed. Whole digests use it too, and used to cross to the host. In host memory xxHash stays, since that product took 16 ms there.

Norm, peak and sketch in one read would need a kernel of our own. It would gain 0.04% of a step, and no test on a CPU could run it. A step still waits for the device three times for these checks, while it is idle anyway.

| Smaller change | By itself |
|---|---|
| After a join, twins compare all but the large tensors, which the copy and each vote cover | The whole state is hashed once, by two replicas, and not three times by all |
| A model's modules are walked again only if a child has changed | Listing parameters took 33 ms of a profiled `Trainer` step, and is now under 6 |
| A copy is sealed in parts of 512 KiB, which stay in cache | From 0.56 to 0.72 of bare sockets on three cores. 128 KiB gave 0.48, 256 gave 0.57, and 1,024 gave 0.70. AES-GCM at 12 GB/s on both ends allows 0.75 there (`benchmarks/joiner_copy.py`) |

## What is left

In the simulator, checks and votes take 0.73% of a step: 0.41 for patrols, 0.16 for reading, 0.08 for false alarms, and 0.08 for votes, reports and saves.

On a CPU with 1.56 GB of state, a rank peaks at 3.4 GiB against DDP's 2.7. It holds 2.8 GiB after its first step. The rest comes in the next two backward passes, and then stays level. Those are holes in the C library's heap, where gradients are freed and made again. In a model of half that size, `malloc_trim` at each step brought the resident memory from 1.89 to 1.60 GiB, but the peak only from 1.92 to 1.86, so it is not called. A step that is held for a test keeps up to two more copies of the gradient in host memory.

On three cores of a busy machine, that job's step took 2.37 to 2.61 s against DDP's 2.25 to 2.55, in three runs each. With two ranks, `Trainer` took 1,005 to 1,129 ms against 961 to 1,408, and Lightning 1,032 to 1,579 against 1,241 to 1,363. That is too noisy to show 5%. [On an idle machine](frameworks-by-one-line.md#on-an-idle-machine), a step proved about 17% slower than DDP's.
