# Why the first commit's scenario is slower now

On `efce510`'s scenario, [0.4.0 trained 30% fewer steps](timing-0.4.0-beside-earlier-commits.md#beside-efce510-on-its-scenario). It packs 24,576 ranks on one machine, with a step every 2 s.
**The job does about as many things as then, each takes twice the CPU, and the machine no longer has that much.**

## The slice

Eight of its replicas ran for 40 s with their share of the storm: 1,024 ranks in one pack and 160 agents in another, about as in the whole job.
Calls were counted by wrapping them. Each column is one run on a busy EPYC, and the later one is of a commit soon after 0.4.0.

| In one second | `efce510` | `a460b0eb` |
|---|---|---|
| A rank: publications; messages | 4.0; 8.1 | 4.0; 8.7 |
| Its CPU in ms: calm; in the storm | 0.20; 0.22 | 0.37; 0.45 |
| An agent, calm: heartbeats; writes to sockets | 2.0; 12 | 2.0; 12 |
| Its handshakes with neighbours | None | 1.3 |
| Its CPU in ms: calm; in the storm | 0.76; 2.7 | 1.8; 4.2 |
| So the whole job's ranks and agents, in cores: calm; in the storm | 7; 14 | 15; 24 |

Five coordinators come on top of that, with 17 s and 28 s of CPU in the slice. The slice itself had cores to spare, and both commits trained 20 steps.
With twice the ranks and agents in each pack, `efce510` trained 23 steps in 45 s. The later commit trained 19 and 20, and its calm steps took 2.2 to 2.8 s, as the whole job's did.

## Is it waste?

We found none worth removing. Both profiles are flat, as [they were before](the-simulators-cpu.md#what-stands-in-the-way).

- **Ranks.** A third is publishing, whose record has grown, and most of the rest is the simulated trainer's. The real driver's `progress` is a ninth.
- **Agents.** The core's look at its ranks and the heartbeat that it makes are 30%. They are the evidence for naming a hang or a slow host. On a real host, an agent takes 0.2% of a core.

A real job has a core for each rank, so none of this lengthens its step. The scenario measures what one machine can simulate.

## Lateness feeds itself

Once the agents' pack was full, each agent made two and a half times the handshakes, and in one run the deciding processes took about four times their usual CPU.

In that run the pack's timers seem to have stood still for 37 s while it went on answering. It printed none of its storm, and the checker failed the run for that. It did not
happen in a second run. Our guess is that libuv polls again, up to 48 times, while 1,024 sockets are ready, and runs no timer meanwhile. We did not test that. The pack had 288 agents, which is more than a run gives one by default.
