# One state for each replica

## The problem

What a replica was doing lay in fifteen collections: `unproven`, `untrained`, `sitting`, `since`, `departures`,
`stopped`, three counters, and six fields of the view. Each record had to keep several in step, and readers put the
state together again, as in "in `healing` and not in `sitting`". `recovery/state.py` also held the incidents and the
ledger's identity, and the roster imported it, so `observe/` and `recovery/` imported each other.

## What we built

`recovery/replicas.py` has one enum, one table of moves, and one small struct for each replica. The sets that
heartbeats are held against, and the view's `healing` and `parked`, are worked out from it once for each record.
Incidents and plans went to `casebook.py`, and the ledger's identity to `identity.py`.

| Choice | Taken | Why |
|---|---|---|
| Is `ready` a state? | No | Only heartbeats tell of it. To record it would put one more slot before each admission, and a state that no record makes would differ between coordinators. It is what the move `admit` waits for |
| One `joining`, or three | `loading`, `joining` and `returning` | We began with one. But a replica that starts with all the others holds the state before its first step, and the other two do not; and only one that returns has begun its part of the script. With one state, both came back as flags |
| A move that the table does not list | Changes nothing | An exception in the fold would stop every coordinator at the same slot for ever, and a stored ledger must open. A test shows that the decider drafts none |
| Is `finished` out of the view? | No | The others need no new view, since no step follows |
| The view's `admitted`, `returned` and `generations` | Stay in the view | Ranks and agents read them, and they are fencing tokens and not states |
| How `observe/` reads the ledger | A protocol of eleven names | Moving the job's state below it would have moved the pool there too |

Whether a replica has trained in its generation is still a bit beside the state, since one can sit out before or after
its first step.

## It changes no answer

We ran the fuzzer's seeds from 0 on `6d3b2dc`, and on that commit with only this change, and compared a SHA-256 of each
run's whole history, which holds every record's bytes and every time. All 188 were equal: 63 each of `attribution` and
`everything`, and 62 of `outage`, with 3,084 records. We had meant to run 300, and stopped both early for want of cores.
The second copy also printed any move that the table does not list, and printed none. The later split of the roster
was not compared so, since it came with a change of behaviour.

## Conditions

These count each `if`, `while`, `case`, filter, `and` and `or`.

| Where | Before | After |
|---|---|---|
| `recovery/state.py` | 91 | 60, and 14 in `replicas.py` |
| All the source files that the change touched | 1,472 | 1,466 |
| `observe/roster.py` | 90 | 67 |
| `decider/core.py` | 91 | 80 |
| All the files that the split of those two touched | 982 | 980 |
| Lines of `decider/core.py` that reach through the drafter or the investigation | 42 | 0 |

So the change moved conditions, and removed few. We had expected more to go. Most of the readers' conditions are about
what heartbeats say, and no state in the ledger replaces those. The fixes below added 44.

## What the states then made easy

| Bug | Cause | Now |
|---|---|---|
| A job failed after a finished host was switched off | Only heartbeats told that scripts had ended, so a new coordinator did not know | A `Finished` record. It is by host and not by replica, since the lead's own replica can have a finished host too. A rebooted host's word that its ranks are lost is then ignored |
| A job waited two minutes for a dead agent, and restarted again | A replica that could not start had no way out but another full restart | `loading` may sit out. In the drawn run the others trained from 86 s in place of 181 s, with one plan in place of three |
| A replica with no agent never came back | Only agents told ranks that they sat out | The lowest replica's ranks tell their twins, and a stand-in's word counts as a step |
| A joiner sat out beside another replica's dead path | Its wait was timed from when any member entered the view | From when its own twin did |
| A replica sat out in a shared pause under a new agent | The agent had not seen what the twin took, and said nothing | It tells of all the time in the step that it did not see, as one pause. The earlier idea, to guess that in the coordinator, would have slowed every drop in a job's first steps |
| A replica restarted twice onto a spare that was cut off | Spares were knocked at only during a known cut | Always. An earlier try at that had been undone because one test failed "and we did not find how the knocks reach that choice". They do not: both of that test's paths died at once, and which end sat out was a race that any extra message shifts |

We did not reserve spares and probe them before each plan, since that holds every plan for a heartbeat. A cut that
begins within about a second of a plan can still cost a second restart.

A full restart still parks a replica whose agent is known to be dead, where waiting might have trained more. Nothing
else can start its ranks, so that is now a stated limit.

## A job that must restart whole

`policy.max_hold_s` applies only to hosts that are themselves away, and not to a dead path, whose ends both run. It
counts from the loss, so with a 600 s time-out an unchanged script restarts after 120 s in place of 600 s. An outage
of one host that would have ended after 130 s now costs a restart.

## The rules in 0.4.0

The [manual](../docs/recovery.md) gives what a user needs. These are the details that it leaves out.

Only a record moves a replica, so a host's silence changes no state by itself. Standbys have the same states, and count toward `min_replicas`.

| State | The replica | It moves on |
|---|---|---|
| `loading` | Has started with all the others, from the checkpoint | To `training` at its first step |
| `starting` | Has been restarted by itself, and is out of the view | To `joining` once all its ranks are ready |
| `joining` | Is admitted, and has yet to take a step | To `training` at that step |
| `training` | Holds the job's state | To `finished` once all its scripts have ended |
| `out` | Sits out, with its processes left running. `loading`, `joining`, `training` and `returning` all lead here | To `returning` once all its ranks are ready |
| `returning` | Is admitted after it sat out | To `training` at its next step |
| `parked` | Has no processes, for want of a host | By a plan, once a spare is ready |
| `stopped` | Has none, since another try cannot help | To `parked` at `firstfault resume` |
| `finished` | Has run its script to the end | Only by a plan |

A plan takes a replica from any state to `starting`, `parked` or `stopped`, or to `loading` if it restarts the whole job. `status` shows `starting` as healing.

A host whose scripts have finished is recorded at once, and may be switched off while the lead replica evaluates or exports.
