# What a simulated rank pays, and goodput

## The problem

The target is 99% goodput, and only the simulator runs the job at its size. Its rank paid for forming groups, sums and copies, but not for checks, patrols or checkpoints. So any goodput from it would have been the faults' share alone.

## What reading the real rank found

With no fault at all, and 10 s steps:

| Cost | Share of the time | Since |
|---|---|---|
| Checks and copies on the GPU, 268 ms for 5.25 GB | 3.1% | 0.2%, from the shipped kernels' 19.5 ms. Until after 0.4.0 the simulator charged 0.7%, from 64 ms for an earlier rewrite, so goodput from before is half a point lower for that alone |
| After every checkpoint, a twin repeated the writer's batch and then its own | 2.0% | One pass with five replicas or more, and none with a shadow |
| A patrol every 240 steps, of two passes | 0.8% | One pass, and none with a shadow |
| A checkpoint's copy to the host | 0.09% | |

We had expected faults to be the largest part. Five an hour at 3.5 s each are 0.5%. The look after each checkpoint was four times that, and was on no list of costs.

## Paid, or charged

| Option | |
|---|---|
| Run patrols and checkpoints at their real rates | A 400 s run has neither, so its goodput would be too high. One that met a patrol would be far too low |
| Add the checks to `step_s` | A scenario's `step_s` is what a site sees and tells the system, checks included |
| **Keep the checks within `step_s`, and charge rare costs at their rate** | Chosen. Goodput's baseline is the step less its checks and its vote |

The vote's cost is measured, as the difference between two runs of the undisturbed twin, one of them an unchanged script. Whatever else lengthens a healthy step is `unexplained` in `step_parts_s`. On real processes that is mostly the simulator's own lateness. Lost time subtracts it, and goodput does not.

## Where lost time still flatters

- A real joiner's weights come by TCP through the host's one address. That is about 0.96 s, where the simulated rank takes 0.12 s at a port of its own. Goodput is charged the difference at each rejoin, and lost time is not. Both figures are estimates from the port's rate.
- A sum that is repeated after a regroup does not pay for its checks again.
- With no standby, global batch or wrong numbers, a simulated joiner's first batch counts. A real one's is a check, so goodput leaves it out.
