# A starved machine named sound hosts

## The problem

The main job with TLS and faults a minute apart filled a 32-core machine, and failed. Verdicts were late, spares went
unused, one run named two sound hosts, and one had 86 needless sit-outs. Nobody had traced it.

We ran an eighth of it on four cores: 384 hosts, 3,072 ranks, 48 spares and five coordinators, with TLS. That is
harsher than the original, since the coordinators are not cut to an eighth. Each row is one run, and none repeats
exactly. The first two and the last ran for 250 s, and the others for 135 s, or for 50 s with no fault.

| After | Faults | Sit-outs of replicas with no fault | Sound hosts named | Replicas at the end, of 24 |
|---|---|---|---|---|
| Nothing | 3 | 26 | 0 | 1 |
| A cheaper knock | 3 | 20 | 0 | 4 |
| Coordinators discount late agents | 3 | 8 | 0 | 14 |
| A kernel's answer voids a ping | 3 | 8 | 1, out of descriptors | 17 |
| A knock's socket is closed at once | None | 15 | 0 | |
| It also voids a ping that has failed already; asks go in one round | None | 0 | 0 | 24 |
| No pings for a sleeper; late probers do not count | 3 | 4 | 0 | 21 |
| A probe says that the kernel answers; needs are timed in full. Other tests shared the cores | 3 | 0 | 2 | 22 |

In the last run one host's probes all failed for a moment, and an old probe of a host that had really died made that
cut a minute old. No dead host times a cut now, and that run's bundle gives no verdict. The run was not repeated.

The simulator's checker counts fewer as needless, since it excuses a replica whose ranks were starved too.

## Where the CPU went

Not to the storm of events. The job collapsed with no fault at all, from its start, in three loops.

| Loop | Measured | Now |
|---|---|---|
| Each knock bound its socket to port 0. With thousands of ports in use the kernel searched for 7.6 ms. Agents fell behind, answered no ping, and were knocked at the more | 185 of each agent process's 220 s were in the kernel, and 96% of its samples were in `bind` | `IP_BIND_ADDRESS_NO_PORT`. The kernel's share fell to 14% |
| A ping needs the target's agent. Each one that failed made each of five coordinators ask a panel of 16, whose pings failed too | Up to 4,600 targets a second were asked of 144 agents, and reading those asks took 53% of their time | 50 a second |
| In a late event loop, knocks kept their sockets until the next turn | Agents ran out of their 20,000 descriptors. One could not start a rank, whose host was then named for a crash | The result is read at once, and they stay at 4,400 |

Each coordinator took 0.3 to 0.4 of a core throughout: about 35% of it in the rules, and 15 to 30% in looking for replicas
to drop. The ranks took 0.15 of a core for each thousand.

## Why the answers were wrong

- **A late agent looked like a cut.** It is heard, thanks to the slack that a busy coordinator allows, and it answers no
  ping. That is just what "no probe reaches it" means. A replica was then dropped as soon as any rank was late.
- **Failed pings were shut paths** to the rules, so sleepers formed the edge of a cut, and the sound hosts inside it were named.
- **A failure of the knocking host was a miss.** A shortage of ports counted, and so did an answer that a late loop saw
  only after its own time-out.
- **Spares went unused** because one counts as ready only within 2 s of its last heartbeat.

## Options

| Option | Result |
|---|---|
| A kernel that answers counts as an answer | Not built. A host whose processes are all frozen has such a kernel, and would never be dropped or named |
| Agents report their own lateness | Not built. The report is as late as the pong, and an agent whose timers are on time can still have pings waiting |
| Coordinators discount agents with gaps in their heartbeats, and allow four times the longest recent sleep | Kept. Alone it left the sit-outs of the third row |
| The prober follows an unanswered ping with a knock. An answer voids the probe, unless coordinators miss that agent too; then the probe says that the kernel answers | Kept. It also ends the second loop, since a void probe brings no panel |

Our first guess, that knocks were innocent because their misses are counted and not timed, was wrong twice. We also
first cleared only probes that had not failed yet, and those that had failed once then stayed so, since their pongs
were lost in full buffers.

The changes to probes added 36 conditions, and removed none.

## In virtual time

Work takes no time there, so `tests/virtual/starving.py` makes agents, coordinators or both sleep for up to 0.5 to 10 s
at a time, over the fuzzer's scenarios. Before the changes to probes, 9 of its first 108 `attribution` runs gave a wrong
answer: five dropped a sound replica, and four named a sound host. Starved coordinators alone never did.

After them, we ran new seeds, with sleeps of at most half the time-out.

| Mode | Runs | Wrong | Cause |
|---|---|---|---|
| `attribution`, from 1000 | 200 | 1 | A sound host was named as slow. Its twins' agents left their own sleep out of what their ranks needed. A need now includes it, and a stillness does not. Fixed |
| `everything`, from 2000 | 100 | 4 | One was the same. The other three are below |

## Sleeps longer than the time-out

We had written that such an agent "cannot be told from a frozen host", and had capped the driver's sleeps. That was half
true. Its host cannot be told apart, but its ranks can, by whether other ranks wait for them. With `long`, the driver sleeps for
up to three stall limits, and 22 of 97 `attribution` runs were wrong.

| What was taken for evidence | Now |
|---|---|
| The job does not move, and this agent is silent | A rank in sight must wait for its ranks, in an operation that no other rank in sight owes |
| Ranks that load wait for it | They do not count. Its agent may not have started its ranks |
| It is a whole replica, and is out of the view | It must be out for want of this host alone, and is timed from then |
| All the others wait, of those that are heard | Every host of every other replica must be seen, and the last to arrive must have waited |
| Its own replica waits for it | The waits are followed, as for any host out of sight. It may wait behind a dead path |
| It alone is not seen to have entered an operation | Not if the others have entered different ones, which could never end |
| The agent says that it was paused | Probes must have missed its kernel too |

| Option | Result |
|---|---|
| Never name a host whose kernel answers | Not built. A frozen container, or a SIGSTOP of every process, would never be named |
| An agent that wakes looks at whether its ranks moved, failed or took steps meanwhile | Built, and removed. It mended the seeds that we had, and 2 of the next 42 were wrong again. A rank that only waits leaves no trace of having run |
| Other hosts' waits are the only evidence (`attribution/mute.py`) | Kept |

Fresh seeds kept finding more. With all but the row on different operations, 1 of 212 new runs named a sound host, and that row mends it. No new seeds have run since.

Seed 2039 had a dead path between two sleepers. Agents count only their waking time, so after 46 s the cut looked 2 s old, and the job was
restarted with no root. The kernel's count of unacknowledged time now stands in. In seed 2048 the driver was wrong. The plan was proposed
during the outage, and its proposer then slept. Nothing can prevent that, so a record is judged as of its proposal.

## The loops that were left

A slice of 30 replicas (528 agents, five coordinators, TLS) filled five cores from start to end, and its replicas lost 98 s. Each
figure is one coordinator's, each second, from 30 to 50 s into one run. The three changes were measured only together.

| | Before | After | Change |
|---|---|---|---|
| Reports of probes | 400 | 0 | No relay is asked for while many agents are late. Each change in a relayed host made three witnesses report |
| Orders sent again | Up to 190, at a fault | Up to 95 | The wait before each copy doubles |
| Handshakes asked, beyond the spares' 147 | 25 to 100 | 0 | The slack tolerated 32 false alarms a second, and halved while it was still needed |
| Cores in use | 4.8 | 2.3 | |

## What is left

- When several replicas have mute hosts and one has really stopped, all of them sit out after half the stall limit. Nobody is named.
- A mute host's replica also sits out when its only twin is astray, or a link has just become slow. It is then [replaced, and not named](a-host-that-cannot-be-named.md).
- A replica of one host that really stops for a moment, while its agent sleeps, cannot be admitted again. If the agent sleeps on for
  a stall limit, the host is named as the origin.
- If the only host that could show a fault sleeps for three time-outs, the job is restarted whole with no root (`everything` 4028, `long`).
- A host whose agent sleeps cannot be diagnosed, and so stays aside.
