# The main job on one machine

## The problem

`scenarios/tessellate_crowded.toml` with TLS should pass with a third of 32 cores idle, so that it can be timed on one machine. It
failed even once the first [loops that fed an overload](a-starved-machine.md#the-loops-that-were-left) were gone. This entry has
what we knew then, and [what the causes were](#what-it-was).

## At full size

We timed the commit before early verdicts (`b67a5793`) against one with them, with prepared successors, timed waits and the back-offs
(`06787140`). They ran alternately on an idle machine with 32 cores, three times each.

| | Before | After |
|---|---|---|
| Runs that passed | 1. Two swapped only a part of a replica | 0 |
| Idle, with start-up | 32, 35 and 34% | 13, 28 and 25% |
| The dead host is named | 51, 49 and 50 s | Never, 17 and 21 s |
| Its plan | 52, 52 and 53 s | Never, 70 and 85 s |
| The hang is named | 50, 50 and 51 s | Never, 25 and 108 s |
| The survivors lose, in all | 21 s each time | 184, 41 and 57 s |
| Sound hosts named, and events lost | 0 | 0 |

In the first run after, other tenants took a quarter of the machine's CPU. The job stood still from its second fault on.

We had expected the back-offs to help, since they halved a slice's use between faults. That was the wrong thing to measure. The job
saturates only while two storms overlap, and the new features cost 12% more CPU. Once agents are late, the back-offs probably delay the
probes that a plan counts its 50 s from; that is from reading the code. A slice of 30 replicas with CPU to spare named the host in 4 s and the hang in
11 s, and planned for the host at 51 s. Since then, an early verdict goes to three hosts and not to all, and a survey of links takes only the slow groups.

With only 12 cores for the full job, the same standstill came. A coordinator then took in under 150 heartbeats a second, while it asked
for up to 3,100 checks and stored up to 2,900 reports of probes a second. So probes still feed an overload, and should be bounded first.

The unchanged `tessellate.toml`, with no TLS, ran once on each side on an idle machine. Before, it passed, with 13 to 64% of the machine
idle, and the survivors lost 16 s. At `1a70df61` it had 2 to 49% idle, and they lost 38 s. It named the dead GPU in 0.4 s, the dead host in
5.0 s and the hang in 13.6 s, with one plan each, 192 equal states and no event lost. But it failed, since two plans moved only the root.

Its ledger shows that all four successors were given up within 5 s, as "no sound spare is heard". Those spares were then diagnosed,
which added load, and the plans found too few of them ready. We take it that their agents were only late. If so, a spare's readiness
should rest on its kernel being gone, as a verdict does, and not on a missed heartbeat.

## The profile

We ran 30 of its 192 replicas on five cores: 3,840 ranks, 528 agents, five coordinators, and 375,000 events a storm. The rest of the
machine had a load of 30 to 60, so caches were shared. Each figure is from one run. CPU is by `psutil` in 10 s windows, and shares are by py-spy.

| Cores | Between faults | In the 10 s of a fault | Between faults, times 6.4 |
|---|---|---|---|
| Agents | 1.2 | 1.6 to 2.1 | 7.7 |
| Simulated ranks | 0.6 | 0.6 to 0.8 | 3.8 |
| All five coordinators | 0.55 | 1.6 to 1.9 | At most 3.5 |
| All, where the aim is 3.3 | 2.3 | 4.1 to 4.6 | 15, where the aim is 21 |

So the calm should fit, and the faults should not.

## Rooflines

The floors are estimates for Python, from counts of calls. None was measured.

| Part | Costs | Floor | What makes the floor |
|---|---|---|---|
| An agent's second | 2.2 ms | 0.4 ms | Two heartbeats, each of eight boards read and five TLS writes, which alone take 14% now |
| A rank's step of 10 s | 1.6 ms | 0.6 ms | The rank's own core, which takes about 38% now |
| A heartbeat at a coordinator | 105 µs, if all its CPU is charged to them | 25 µs | One TLS read and two decodings |
| An event at its agent | About 6% of the agent, of which the simulator's printing is a sixth | | It was not timed alone |
| A regroup, for each rank | About 5% of the ranks' CPU over two faults | | It was not timed alone. Packed ranks take turns, so its wall time grows with a pack's size |

## Where to begin

| Share | Of | What | Idea |
|---|---|---|---|
| 36% | Agents | `Reporter.look` and `Pulse.beat`. `Stillness` and `Vitals` each keep a `Rhythm` for each rank, and work out its limits at each look | Keep one, and work limits out once a round |
| 18% | Agents | Five TLS writes a heartbeat, and a check of the credentials for each | Check once a heartbeat |
| 21% | Deciders | `SitOuts._find`, nearly all in `Twins._gather`, which runs for each of 128 shards | Gather once for each place, which is 8 times less |
| 20% | Deciders | `Drafter.next_entry` walks every replica's hosts several times, through `Topology.places_of` | Cache that. It grows with the job, as the next does |
| 7% | Deciders | `StrandedSpares.look` sorts all hosts at each look | Look once a second |
| 2 to 6% | Deciders | `Timing`'s properties are worked out at each use | Keep their values |

The rules also had every small operation's hosts probe each other whenever a member's report was missing, and each result was another
report. Up to 2,048 hosts could be asked. That now stops once more than 32 hosts are heard and have yet to report. The profile is from before it.

## What it was

We had taken the job to need all 32 cores. It needs 13 between faults and 24 at its peak. Four mistakes turned a little lateness into a failure.

| Mistake | How we knew | Now |
|---|---|---|
| A spare was ready only within 2 s of a heartbeat, and not for 2 s after any gap. A successor was given up after 4 s of that, and its spares were tested | In virtual time, with agents that sleep for up to 4 s, all of five runs gave up a successor or moved only the root | A spare stays ready while its kernel answers and many agents are as late. Silence alone ends a successor only at the stall limit |
| A handshake that was answered at once was told to the core in the event loop's next turn. With 130 agents on one loop a turn takes seconds, in which their other messages aged the probe | A bundle from a stuck slice held 1,585 probes that called a kernel silent, and one host was dead | The result is told before any other input |
| Those failures made the rules want more probes, with no limit | One coordinator's asks grew from 90 to 5,200 probes a second. The slice stood still for 150 s after the load that began it had gone | While many agents are late, the rules get 384 paths, 48 hosts get panels, and reports are pulled from 128 hosts at a time |
| A deciding process that is behind hears each host seldom, and took those gaps for the hosts' own | At 16,384 hosts a dead host sat out after 17 s, and an eviction found too few spares. That this was the cause is from reading the code | A gap counts only as far as the process has read. News of an unanswered kernel goes ahead of other heartbeats |

Our guess had been the panels of `observe/reach.py`. In the stuck slice they asked for 3 probes a second. We had also counted
an answered handshake as heard, since virtual time has no shared loop. With only the first two changes, the slice passed with 11% of
its five cores idle, and asked for under 60 probes a second. So the third is only a backstop, and its gain was not measured.

| Option for spares | Result |
|---|---|
| Any spare whose kernel answers is ready | Not built. One whose agent has died would get a place, and start nothing |
| A plan waits until enough spares have been heard since it fell due | Not built. It adds a wait to every plan on a busy machine |
| It may be as late as many agents are | Kept. With agents on time, nothing changes |

Each row below is one run at full size. Other work took between 5 and 18 of the 32 cores for most of each, so lost times mean little.

| Run | Result | Verdicts, s | The survivors lose | Its own cores: mean, calm, peak |
|---|---|---|---|---|
| `tessellate`, at `0553cdf9` | Passed | 0.2, 16, 24 | 77 s | 14, 13, 18 |
| `tessellate_crowded` with TLS, at `0126400c` | Passed | The last two took 11 and 14 | 44 s | 18, 14, 24 |
| `tessellate`, at `d9be6fcd`, with 31% of the machine idle | Passed | 0.3, 5.4, 11.8 | 38 s | 16, 14, 22 |

## What was made cheaper

Shares are of the samples in a profile from before each change. None was timed by itself.

| Share | Of | Change |
|---|---|---|
| 18% | Deciders | A host's shards share their twins' lulls. It is now 6% |
| 4 to 7% | Deciders | `Timing` keeps its periods |
| 4%, and 15 to 21% at 16,384 hosts | Deciders | Stranded spares are found from the few hosts that try them |
| 8 to 12% | Deciders | Spent reports are not walked again. It is now 4% |

We also halved the bulk batches, to 2,000 a second. Gateways still took 1.5 cores in a storm, and agents no less, in one run each.
Lines waited twice as long for that, so it was undone.

A slice overstates a storm, since the batches a second are the same at any size. Agents are still half of all CPU, at 2.3 ms a second each.
Their profile is flat, and its top lines are first touches of a rank's state, so we take it to be cache misses.

## Beside the last release

`2e3414c` and `d675734f` took turns at the unchanged `tessellate.toml`, on an idle virtual machine. [The manual](../docs/performance.md#the-main-job) has the totals. Here each cell has the dead GPU, the dead host and the hang.

| Run | Lost time, s | From the fault until the replica is back, s | A calm step, s | The CPUs' wait for their host's, s |
|---|---|---|---|---|
| `2e3414c`, 1 | 36.8, 25.6, 13.3, which overlap | 111, 116, not by the end | 10.75 | 270 |
| `d675734f`, 1 | 5.1, 6.1, 11.9 | 58, 66, 73 | 10.75 | 12 |
| `2e3414c`, 2 | 8.7, 8.9, 4.9 | 61, 113, 111 | 10.58 | 12 |
| `d675734f`, 2 | 15.4, 13.1, 11.4 | 59, 76, 74 | 10.97 | 641 |
| `2e3414c`, 3 | 5.1, 9.0, 7.7 | 57, 110, 111 | 10.65 | 136 |
| `d675734f`, 3 | 8.0, 3.6, 6.7 | 61, 67, 69 | 10.74 | 152 |

The release's first two runs failed, since plans left hosts in the job that should have moved. The first also ended with 191 replicas.

The single runs above, of 16 s and 38 s, had suggested that lost time had doubled. These do not show that: the medians are 23 and 24 s. Each commit's worst run is the one in which the machine waited longest for its host. A calm step is about 0.1 s longer, of which some is what [the simulator now charges](an-honest-simulator.md) for checks.

`efce510` was not run again. In [earlier runs](speed-of-the-first-release.md#packed-on-one-machine) with only the dead GPU, it named that in 0.11 s, and the survivors lost 2.5 s, but two of its three runs gave no verdict. Those runs lasted 42 s, so their lost time does not compare with these.
