# Goodput at five faults an hour

## The problem

The target is 99% at five faults an hour. Thirty faults at that rate would take six hours on 600 cores, so runs have one every three steps, which is 24 times as many. Their own goodput says little.

## The method

1. A fault is charged from its step until the next fault's: the time by which the job fell behind, the batches that steps lacked, and 0.84 s for each step in which a replica joined, which a real joiner's weights take beyond a simulated one's.
2. Each kind's mean is weighed by its share of the mix, and not by how often the run drew it.
3. Goodput is `plain / calm × (1 − 5 × mean / 3600)`. *Calm* is the run's own step with no fault, with its checks, votes, patrols, checkpoints and the simulator's lateness. *Plain* is an unchanged script's.

`bench job` and `bench time` print that beside the run's own goodput, and name the kinds that it leaves out. A test holds the charges' sum against the run's own goodput.

## Choices

- **Four standbys.** At five faults an hour, one standby is free for nearly every fault. With a fault every three steps, three replicas are away at a time. In a virtual run with one, 70 replica-steps were dropped
  in 20 faults, and two planned moves never got their turn. Four give each fault what one gives it at the real rate. Goodput leaves standbys out, as published figures leave out spares.
- **Overlap moves cost between kinds.** A fault's rejoin comes during a later fault's steps, and the last fault pays for several. So the mean over kinds is good, and one kind's is rough.
- **The storms overlap**, so coordinators are loaded all the time, and not for a twelfth of it. That makes the figure too low.
- **A slow link is left out.** Nothing finds one, so it costs what a site lets it. At the default factor of 4, each step is 0.72 s longer while it lasts. The mix has one every two hours, so at an hour each they would take 3.4 points.
  The mix's slow links last two steps, to show that they break nothing else.
- **Wrong numbers are run apart.** A simulated rank that checks its numbers reads every twin's report, which 1,024 replicas cannot afford, and one such fault turns that on for the whole run.
