# A sit-out that never came

## The problem

In the run of [thirty faults](lost-time-on-real-machines.md), a hang with two coordinators killed cost 6.65 s, and
nothing was decided for 4.6 s of it. Decisions came back when a killed coordinator did. Virtual time showed nothing,
and the run's logs were not kept, so what follows is a cause that gives the same symptom, not a proof about that run.

## Wrong guesses

The wait began near the excusal and ended with a catching up, so we looked at the ledger: at covers, and at rival
proposers that back off for up to 4 s. Then we traced five real coordinators under 3,072 stand-in hosts, on an
overloaded machine. Once proposed, the sit-out was chosen in 0.23 s by the three that were up. But one of them had
not run its rules for 5 s, and no coordinator had a draft.

The ledger and its bare majority were not at fault. In 480 virtual runs of the ledger alone, every pair of five was
killed or frozen at eight moments of a proposal, and came back just before, at or after its excusal. No decision took
over 0.16 s.

## The cause

Only the rules drafted records, and after every tick they rested three times as long as the tick had taken. A look for
stopped replicas is a tick too. When the whole job waits for a hung replica, looks come every 92 ms at this size. So
once a look took over 23 ms, the next began before the rest had ended, and renewed it. The job waited for the sit-out,
and the sit-out waited for the job to stop waiting. No verdict could come meanwhile either.

A look takes about 15 ms here, and 6 ms once it has found its replica. So it takes a slow or busy machine, and one
quicker coordinator hides it. Killing two leaves fewer chances of that, and one that has just started hears few hosts,
looks quickly, and ends the wait. Virtual time misses it because work takes no time there.

## What changed

- Each kind of work rests by its own time, which the shell measures apart.
- While the rules take over 40 ms, a look drafts its sit-out without them. In the trace they took up to 0.5 s, and the
  sit-out could have waited five times that.

`python -m experiments.availability.hang_in_a_crowd 200 RUNS KILLED SLOWER` charges five production cores their real
processor time, on machines that are 1 to 2.8 times slower than ours, and SLOWER times slower still. The figures are
seconds from when the rank counts as stopped until its sit-out. Up to 0.5 s of each is the wait for its heartbeat.

| Killed | SLOWER | Hosts that report | Runs | Before: median, worst | Own rests only | Both changes |
|---|---|---|---|---|---|---|
| 2 | 2 | Those asked | 16 | 1.06, 4.04 | | 0.55, 1.11 |
| 2, from seed 900 | 2 | Those asked | 20 | 0.98, none in 12 s | | 0.49, 1.30 |
| 0 | 2 | Those asked | 16 | 0.95, none in 12 s | | 0.46, 0.61 |
| 2 | 2 | All | 12 | 0.63, 4.39 | 0.49, 1.17 | 0.50, 1.08 |
| 2 | 1 | All | 16 | 0.42, 0.62 | 0.33, 0.64 | 0.38, 0.57 |

A run does not repeat exactly, since it goes by measured times: seed 901 took 0.81, 1.21 and 2.43 s in three runs of the
new code. In the one that we traced, the deciding processes were saturated and had yet to read the heartbeat, and the
ledger took 0.09 s. The second change gains nothing here, where the rules stay quick. Only `tests/decider/test_rests.py`
shows what it is for. None of this has been run at full size on real machines.

## Found on the way

| Bug | Effect |
|---|---|
| Each ping queued another pass behind a chase that was under way | If the peer's retention had dropped a batch since it was listed, and a pass took over half a second, no pass was ever the last. A start on an empty disk would never have caught up |
| A start from a snapshot set a misspelt field | A host that had missed the latest orders was not sent them by that coordinator until the next record |
