# A slow shadow, and two stalls that nobody caused

## The problem

A shadow's work does not count, yet it is in every sum. At half speed it doubled five steps, 53 s in all, before it was named. Dropping it at once looked useless: a replica that is out ends no step, so it was never timed, and would have come back and been dropped for ever.

## The options

| Option | Result |
|---|---|
| Take it out of the sum, and send it the result afterwards | Not built. It needs a second path for 6 GB a rank, and a queue of sums for a shadow that falls behind |
| Let it repeat its attempt while it is out | Not built. Its ranks would have to agree on each repeat while an admission may arrive, which is new protocol |
| Name it from three slow passes | Not built. A healthy pass can take three times its twins', so that works only from four times slower |
| Drop it mid-step, once it is a second behind its twins' points | Not built. It would save the first 2 s too, but a script with one move a step shows no points |
| **Drop it once all twins wait, and then admit it only on trial** | Chosen. It needs no new record or message between ranks |

On *trial* it is admitted, copies the state, begins the step, and is dropped again about half a second later. The others regroup behind their passes. It finishes its passes alone, and they are timed as a step would be. So the verdict rests on the same five samples as any slow host's, and one that is quick again simply stays.

In virtual time, with 10 s steps and a shadow at half speed:

| | Steps over 10.2 s | The others lose | Named after |
|---|---|---|---|
| Before | 5 | 53 s | Those steps |
| Dropped, and admitted as usual | Every second or third | 2 s each time | Not within 87 s |
| With trials | 1 | 2.0 s | 118 s |

The middle row was seen by accident, with 4 s steps. On real PyTorch, a shadow that was five times slower committed no slow step, and was named.

The 2 s is 0.9 s of waiting, a heartbeat, and a regroup of 0.94 s. A shorter wait would drop a shadow for a garbage collection, and pay the regroup to save less. The price of trials is that a fault during one finds no standby until the slow passes end, which left three steps short in one run.

## Wrong guesses

- **That a replica is `returning` until its first step.** It is `Healed` once it holds the state. With 10 s steps the drop won that race, and with 4 s steps it lost, so trials are now followed by the ranks' own word.
- **That a shadow is late only by the new rule.** On real ranks the rule for stopped ranks came first, and the shadow came straight back. Any late shadow now gets trials.
- **That a shadow is never later than all its twins.** It is after a pause that each replica takes its own time over, so such a pause now counts four times, as for any rank. And the simulator drew a shadow's uneven passes by replica, where the batch decides them.
- **That a drop is always free.** Random runs of a slow shadow and a second fault found two that were not, in 65. With two standbys and a seat vacant, it was dropped while it might cover for that. And one that had missed no step was admitted and dropped twice a second, so the group never formed and the job stood. It is now dropped only while every seat is taken, and for a trial only once in a step.
- **That a walk over the replicas is cheap if it waits for a late rank.** At 131,072 ranks some rank nearly always is, and finding the shadows took 6% of the deciding process. They are now listed every 2 s at most, and again before a drop. That has not been profiled since.

## A reset link

One reset connection failed a group, and the rules waited 50 s to be sure that nobody was to blame. A regroup blames nobody, so it needs no proof. It now comes once a failed group has gone unexplained for 2 s, by the coordinator's own clock: a rank that had long waited reports a long stillness the moment that its peer dies. The step took 51 s, and takes under 5 s.

It is tried once in a step, since each regroup restarts the stall's clock, and does not use up the try at the stall limit. Ranks could not simply form the group again, since some may hold the sum.

## A path that drops only the job's traffic

Nothing shows which end is at fault, and we had concluded that nobody could sit out. But the job needs only one end to go, as with a dead path. The others now train on after 6 s, and the verdict names both ends as before.

If the other end then loses a second path, that end goes. Our first version remembered the first path in each coordinator. One that was a moment behind had never seen it, and dropped the last sound replica. The hosts' own heartbeats still tell of that path, so nothing need be remembered.
