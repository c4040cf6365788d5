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

## What is left

- The run still fails on four cores. Verdicts are late, and a plan swaps only the root. This was no work on speed.
  The rules still ask for about a thousand probes a second of 144 agents, and each coordinator sends its orders again
  for each stale heartbeat.
- An agent that sleeps for longer than the job's time-out, with its stand-in, cannot be told from a frozen host, and is
  named as an origin. Four of those nine runs had sleeps as long as their time-outs, of 2 to 10 s. The driver now sleeps for at most
  half the time-out.
- A prober whose event loop does not turn for a second can still take its probes to have failed, for that second.
- Of the `everything` runs, 2026 dropped a replica whose sleeping agent had yet to start it, before the first step. In
  2039, with a 10 s time-out, the job restarted whole where two replicas could have trained on. In 2048, with a 3 s
  time-out, starved coordinators restarted two replicas for a switch's outage that seems to have just ended. We traced neither.
- The first long sleep has no history to be held against. If the job waits for something unseen just then, that
  replica can still sit out.
