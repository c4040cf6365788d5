# Slow and flaky hosts

## The problem

A host three times slower set the whole job's pace for ever, with no verdict. One ten times slower
got "unattributed" again and again. The checker even counted the first as innocent. Nothing stalls,
so the rules of blame, which follow a wait to its end, had nothing to follow.

## What to measure

Waits cannot show it. A GPU rank has an operation pending while it computes, and every rank of the
job waits for the slow one about equally. So each rank says how long it computed, and a host is held
against the median of its twins in the same step.

## Telling slow from uneven

In the trace with uneven sequences, a healthy worker reaches 2.0 times its twins over one step, and
1.38 over four. The bar for naming is 1.4. So no fixed ratio will do, and we ask how many standard
errors the median of a window is out. The spread is taken from the changes between steps, which a
host that stays slow does not affect.

`python -m experiments.policies.slow_hosts` draws a job of 3,072 hosts from that trace.

| Test | False verdicts | Steps to name a host 1.5 times slower: median, worst |
|---|---|---|
| 6 standard errors | 2 in 0.9 million host-steps, and 41 notes | 5, 12 |
| 7.5 | 1 in 2.1 million | 5, 12 |
| 9 | None in 2.1 million | 10, 21 |
| **9, or 9 beside the rest of its replica** | None in 4.3 million | 5, 9 with one seed; 8, 12 with another |

Six seemed ample, as a normal distribution would give one alarm in a billion. Real steps have long
tails. One false verdict in 2.1 million host-steps is one every two hours in the large job, so nine
it is. The speed came back from noticing that long sequences slow *all* stages of a replica: a host
that stands out from its own replica is far clearer than one that only stands out from its twins.

That still took up to 12 steps, and the cause was not doubt, as we had supposed, but size. The host
stood out at once, but its slowdown was still read beside its twins alone, where one step in ten of
a host that is 1.5 times slower comes out under 1.32. It waited for a window of ordinary luck. Beside
its own replica the same figure is 1.43. Reading the size there too gives 5 steps, and at worst 6 or
7 over six seeds, with no false note in 12.9 million host-steps. The catch is that a peer also looks
quick if its twins are slow. So a replica's luck counts only up to two of the job's spreads, and not
at all with five replicas or fewer, where one or two slow hosts set the twins' median.

## Too slow to be timed

A host five times slower, with 1 s passes, is dropped at its first pass, and then ends no step. So its
agent also tells of its last three spells of computing. If each took four times the longest that its
twins need, it is named. One or two would also fit a freeze or a compilation.

## What the fuzzer found

Each of these named a sound host, in about one run in a thousand.

- A replica that joins runs no passes in that step. Its 0.8 s of warming up was taken for a twin's
  step, so the survivors looked 36 times slower. Two steps after healing are now left out.
- With quick steps and long pauses, one step could be sampled twice. That halved the spread.
- With two replicas, a spread rests on a handful of draws, and is sometimes tiny by luck. It is now
  widened in proportion.
- A host that serves four replicas caused four sit-outs in one outage, and was "flaky, 4 times in 0 s".

## When to swap

A verdict is not a plan. We first took the slowness to last ten more minutes. Under `firstfault run`,
whose `resync_s` is a cautious 900 s, a host that doubled every step was then never swapped. The
horizon now grows with the time that the host has been slow, so no guess at the resync can keep it
for ever. Swapping one of several slow hosts gains nothing, so there must be spares for all.

Slowness can also belong to the place, as when rank 0 logs inside the step. That would have cost a
host every few minutes. It now costs one swap, and the host is released.

## The rules in 0.4.0

The [manual](../docs/attribution.md) gives what a user needs. These are the details that it leaves out.

In an elastic job with at least two replicas, each host's compute time is compared with its twins' (`slow.py`). Waits are left out. A slowdown must hold through the last 5, 10 or 20 steps, and lie nine standard errors outside the job's own unevenness.

- A host that is 1.05 times slower gets a note in `status`.
- A host that is 1.4 times slower gets a verdict. At 4 times slower, two steps are enough.
- A host that makes its replica sit out four times in six hours, by freezing or by losing the training network, gets a verdict as flaky. That includes a link that loses packets, which shows as failed probes between that host and several others. A rank that merely stands still does not count, since its data or its code may be the cause.
- An unchanged script never sits out, so there a link that loses packets shows in the job's connections. A host is flaky once they have been stuck for 0.6 s four times in ten minutes, twice with each of two peers, and more such paths meet at it than at those peers. There is no plan, and the verdict closes after ten quiet minutes. This covers TCP, and not RDMA.

Unchanged scripts are not timed, since nothing says which of their ranks run the same stage. Compute time is measured on the CPU, between operations, and has not been tried with GPUs.
