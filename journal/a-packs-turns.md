# A pack's turns

## The problem

At 131,072 ranks a calm step took 10.7 to 10.9 s, on machines that were 73% idle. That alone is 7 points of goodput, and its spread was larger than the losses that we wanted to measure.

Each host's time of applying a step showed why. Half of a machine's hosts had applied it 0.09 s after the first, and the last 0.2 s after. A pack has 293 ranks, and they all get the vote at once. The last pass's end, each
level of the sum and the vote's way up are such bursts too. The next step starts when a rank's turn comes, and ends with the slowest rank's, so all of it adds up. Real ranks have a core each.

## The options

| Option | A calm step | Why, or why not |
|---|---|---|
| Cheaper ranks | | [Tried](the-simulators-cpu.md). It would take a fifth of the cost |
| More machines | Not run | They are idle already between bursts, and it would take five times as many |
| Take the lateness off afterwards, as before | | It leaves the spread, and goodput has no honest way to take it off |
| A rank acts as of when its input came: its timer's due time, or its message's sending plus its real time between processes | 10.02 to 10.14 s on a slice that had 10.25 s. 10.1 to 10.3 s at 24,576 ranks | It still pays for the receiving pack's turn, and for the tunnels' queues |
| The same, with the least time that the connection has lately taken | 10.0 to 10.1 s in that run's first steps, and a median of 10.19 s once its machines were busier | **Chosen** |
| Stamp messages on the director's clock, with a nominal delay | Not built | It would assume the network, and need clocks that agree to a millisecond |

A rank's own clock never goes back, so one that waits for 16 twins goes on as of the last. It falls behind the real one in a vote, and catches up in its next pass, which is only a timer.
Each timer rings late by half of what the rank is behind. Without that, a short timer overtook messages that were only as late as the rank, and a rejoin on the slice cost 0.86 s. With it, and with put-off timers ignored, 0.31 s; virtual time gives 0.12.
Its board gives its moves on the machine's clock, since its agent learns from them how long its waits are.
It may be at most three quarters of a pass behind. More than that still makes the step late, and a starved rank is still recorded.

## What this does and does not hide

- It applies only to packed ranks, and only to their timers and their messages to each other. Views, faults, agents, coordinators and every time in the history are real.
- So **a calm step near its nominal time is now by construction, and is no measure of the product**. It no longer holds the driver's own CPU along a vote, which is about 0.3 ms at each of 16 hops.
- It eases runs that are packed: a rank that is late by less than the bound no longer lengthens a step.
- A view still reaches a pack's ranks one after another, and that counts as lost time.
- `bench time` gives how much was made up, beside the lateness that is left.
