# What the deciding process spends at 16,384 hosts

[The last runs](goodput-at-131072-ranks.md) at 131,072 ranks filled the deciding process's core, and one hang stopped
the job for 74 s. [The fix for that](a-sit-out-that-never-came.md) had only unit tests. One machine cannot hold a fifth
of that job, and computing is free in virtual time, so neither can show whether it works.

## The questions for the cluster

Each was written down before its run.

1. Does a hang beside a dead rack still stop the job, and what does the deciding process now spend its core on? The
   old profiles predate the fix. Ten faults on 34 machines, the fewest that have held the job, answer that.
2. With the changes that this profile suggests, is every answer right through 30 faults of the fleet's mix and the loss
   of two coordinators? What is lost, and how much of that is the simulator's own queueing?
3. How long does a coordinator take to greet 16,384 hosts, what does it use between storms, and does it hold 32,768
   light hosts through a job-wide stall? That needs one idle machine.

The first run's results were lost before they were fetched, so no change came of it. The second therefore runs the code as
it is, and takes the first question too. It has 56 machines for hosts, since on 28 the simulator's queueing hides the rest.

## What the second run showed

[The manual](../docs/performance.md#131072-ranks) has its table, and the light hosts' figures. The two runs took 406
core-hours, of which about 150 went on the first.

**We spoiled its check.** We expected 22 minutes and allowed 29, and had arranged to release the hosts' machines then.
The stalls made the run longer, so those went a minute after the last recovery, with their histories. The checker
never ran. What is left is the director's faults, all five ledgers, and each machine's step times. Next time, copy
histories as they grow, and release a machine only once its share has ended.

**The stall is not fixed.** The first hang and the first wait for storage sat out within 4 s. The other two hangs and the
other wait got no sit-out, and cost 77, 64 and 99 s in one step each. All three came after the dead rack and the loss of
two coordinators, and the earlier stall also followed a dead rack. Dead ports, processes and hosts still sat out in that
period. We had blamed the load alone, but the deciding processes were about as busy while the first hang sat out. So
something that a dead rack or a restart leaves behind may be the cause. That is a guess, and the first thing to try.

**Six verdicts were false.** Over 63 s, beginning 46 s after a port died, they said that the job was held up or stuck.
It was stepping every 11 to 13 s. They named nobody and led to no plan. Twelve of the dead rack's 16 hosts were also
named a second time. We have found the cause of neither.

## The profile

A deciding process took 0.3 to 0.6 of a core before the first fault, and mostly 0.7 to 1 after it. These shares are of 29,936
samples that py-spy took under the faults, from all five, while they held the interpreter's lock.

| Work | Share |
|---|---|
| Heartbeats that are taken one by one | 20% |
| The rules, with their bundles and questions | 15%, against 43% in the earlier stall |
| Working out who cannot be reached (`Reach.look`) | 14% |
| Decoding messages | 11% |
| The rest of the look for replicas to drop | 4% |
| Drafting records | 4.5% |
| Comparing stores with peers | 4% |
| Answering the API | 3% |
| Calm heartbeats | 2% |

The floor is to decode each heartbeat and note it as calm. Those two rows are an eighth of the work, and most heartbeats
say nothing new, so we estimate the process to be about five times over its roofline. No one function is the gap. These are
untried, and so have no figure of their own:

- `JobState.replicas_on` builds a set over eight ranks for each host, and takes 5% in all.
- `Reach.look` goes through every probe and every unheard host at each look.
- `Calm.sift` lets all heartbeats through once the job has not been seen to move for a quarter of a period. So a process
  that is behind, or a job that stands, makes each heartbeat cost more.

## The simulator's share

The quickest tenth of steps took 0.63 s more than in virtual time, against 0.36 s on as many machines before. The machines and
the code both differ. Five of the hosts' machines were 61% idle on average, but had more runnable processes than cores in 15% of seconds.
The median step took another 0.5 s, so about 1.5 s of each fault's lost time comes in steps that wait for no decision.
A dead GPU, which is decided in about a second, cost 1.6 s. The stalls are the product's.

## The full-size job on one machine

`scenarios/tessellate.toml` cost the survivors 35.5 s in all on an idle machine, against 16 s at b67a5793. The dead host and
the hang sat out after 3.4 and 2.6 s, so the coordinators were not late. Those two steps lost 5.7 and 7.5 s. The other 22 s
came at up to 2.8 s a step, mostly through the storms and rejoins, and processes reported being starved 54,122 times.
Since b67a5793 the simulated rank has come to pay for its regroups and checks. That, on a machine with no core to spare, is
the likely cause. We did not bisect it.
