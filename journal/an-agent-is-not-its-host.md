# An agent is not its host

## The problem

0.1.0 read an agent's silence both ways at once. A stalled agent answers neither heartbeats nor
probes, so four of them were quarantined as dead hosts while their ranks trained. A dead agent's
host refuses probes, so it was never named, and a hang there cost three time-outs and a rollback.

## The two facts that were missing

- **Served.** If the job has taken two steps with a host's ranks since it fell silent, only its agent is
  silent. For a script with no steps, any rank's move most of a stall limit later will do.
- **All waiting ends there.** If every other rank has reached its operation over paths that answer,
  what is left is the host that nobody reports.

## What went wrong on the way

Naming a host by elimination is only as good as the list of other causes. Each of these blamed a
sound host, and each was found by fresh seeds or by the outside check, not by us.

| The other cause | What was missing |
|---|---|
| A one-way dead path to that host | We had skipped probes *to* the unseen host |
| Its twin entered a wrong collective | A lone waiter in an operation that is new to it may be the fault |
| The same doubt, for a replica that had just joined | Every operation is new to a new process, so the doubt needs a past on that channel |
| The host was cut off during a full restart | It had had no orders, so it had started no ranks. That is no hang |
| The host was only cut off, and two relays disagreed for a moment | A host that answers probes has a live agent. Only one that refuses, or is served, is unseen |
| Several agents were restarting as a rank crashed | A lost connection is enough at once only if one host is left |

We also first took the served fact afresh at each look. A full restart then cleared it, and the stalled
agent's host was struck as dead a second later. It now holds until the agent is heard.

## Fresh batches

`sim fuzz --mode attribution`, 450 runs on new seeds each time: 8 failed at `7814b2c`, 9 at `1176da2`, 5
at `ea07333` and 5 at `3ef793d`. Before any of this work, 30 of 90 had. What remains is mostly a long
pause in the only replica that trains, where no control exists and the rules use its pipeline peers
instead, and late verdicts when an agent is down too.

## Not solved

The stall is timed from when peers block, since nobody saw the root's last move. With 30 s steps that
verdict took 77 s. And the replica does not sit out meanwhile: with no agent it could not be admitted
again, so a mistake would cost a restart.
