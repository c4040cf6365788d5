# Overlapping faults

## The problem

With forty faults in five seconds at 3,072 hosts, 0.4.0 named dead hosts after 34 to 39 s on real machines. The deciding process
and the hosts' machines were both full. With twice the machines for hosts, and the fixes up to `a460b0eb`, it was still 8 to 11 s, and a hang sat
out after up to 10 s. A dark pod of 1,024 hosts got no verdict in 35 s. The aims were 6 s for a dead host, 15 s for a hang and 10 s for a pod.

The limits are the margins before a name. A host is probed 0.75 s after its last heartbeat, and then for 3 s. A port takes 3 s, and a hang 10 s.

`python -m benchmarks.overlapping_faults` tells the two loads apart. Its hosts cost nothing, and what they are sent is counted. Its decider's
clock moves on by 2.5 times what its work takes here, as on the cluster's machines, so it falls behind. It has no sockets and one coordinator.

## Where the time went

The worst of each kind, in seconds, as the range over seeds 1 to 3. The machine was shared.

| | 0.4.0, 3,072 hosts | Before | After | Before, 16,384 hosts | After |
|---|---|---|---|---|---|
| A dead host sits out | 2.9 to 4.2 | 2.5 to 4.1 | 1.9 to 2.5 | 4.4 to 6.0 | 2.6 to 3.1 |
| It is named | 10.2 to 13.7 | 9.7 to 13.1 | 5.4 to 6.6 | 13.5 to 18.2 | 5.8 |
| A dead port is named | 9.7 to 13.7 | 9.8 to 12.6 | 5.7 to 7.7 | 13.3 to 18.2 | 5.7 to 6.3 |
| A hang sits out | 3.3 to 4.1 | 2.8 to 3.5 | 2.3 to 2.7 | 4.4 to 5.7 | 2.7 to 3.1 |
| It is named | 12.3 to 14.3 | 12.6 to 13.2 | 11.2 to 11.9 | 12.5 to 14.9 | 11.0 to 11.5 |
| The decider is behind by | 1.3 to 2.6 | 1.7 to 2.0 | 0.6 to 1.0 | 3.1 to 4.7 | 1.0 to 1.5 |
| Orders to each host, a count | 26 to 32 | 23 to 31 | 10 to 11 | 18 to 23 | 9 |
| A dark pod of 1,024 is named | | | | Not all in 90 s | 6.9 to 7.9 |

The "before" of the pod is one run, with the rounds and the first row below already in.

On real machines, in one run each, with 24 machines for 3,072 hosts and 60 for 16,384. The later commit has other work on speed too, and lacks the last change below.

| Seconds | `a460b0eb` | `dd476d06` |
|---|---|---|
| Of forty faults, a dead host is named: mean, worst | 9.0, 11.4 | 4.7, 6.4 |
| The worst dead port | 11.1 | 6.5 |
| The worst hang: sits out, is named | 10.0, 14.8 | 2.7, 11.1 |
| Survivors lost: in the step with the faults, in all | 10.8, 22.9 | 5.0, 17.4 |
| A dark pod among 16,384 hosts is named | Not in its 35 s | 7.1 |

## What each change gains

Each was taken away alone, at 3,072 hosts and before the last row. With all of the others, dead hosts were named after 5.3 to 6.2 s.

| Change | Without it |
|---|---|
| A death [waits only for those that left with it](bugs/verdicts/the-first-death-waited-for-the-last.md) | Named after 9.1 to 9.9 s |
| A regroup restarts the wait before every host is asked to report | Named after 7.4 to 8.3 s. Some 2,600 reports stayed in each bundle, and a look at the rules took 150 ms for 30 |
| Changes that come together share a round of orders | Three times the orders, and as many more regroups in every rank. No name is later |
| A regroup that only drops replicas does not void what twins have said | A hang sits out after 4.1 to 7.5 s |
| [Neighbours share witnesses](bugs/verdicts/a-dark-pod-buried-its-coordinator.md) | The pod is named after 14.4 s, in one run |
| Where the topology shows that no switch has failed, a death waits for company only until it is 5 s old | At 16,384 hosts, 6.3 to 7.8 s for 5.8. At 3,072 the noise hid any gain |

These were not timed alone.

- An agent that is far behind gets an amendment, where past three records it got the whole view, made for it alone at each heartbeat. A slow crowd is sent its orders again only every 2 s.
- Spares, healing hosts, clocks and switches are looked at only where something is amiss. `status` fell from 0.035 to 0.014 core.
- The verifier copied every holder for each host of a verdict, which was 0.4 s for a pod.
- A record no longer ends the rules' rest while much is unread. One that overtakes a sit-out is followed by a look at once.

## Where to gather

| Option | |
|---|---|
| Hold records back, so that one holds several changes | Not built. A dead GPU's verdict and its spares' start would wait, and a sit-out and a plan would still be two views |
| Record at once, and gather the orders | Chosen. The hosts that a plan starts or stops are told at once. An order may be late by any time anyway, so nothing new must be safe |

The first change goes out at once. The gap then doubles from a quarter of its longest, which is 0.4 ms a host past 128, and at most 1 s.
A regroup waits only after another regroup, so a lone fault is no slower. **The cost:** the last of a run of faults reaches the survivors up to 1 s later.
On real machines a typical view took 0.55 s to arrive during the forty, where it had taken under 0.1.

## Wrong guesses

- **The late names are load.** With room to spare, 192 real hosts still took up to 9 s, since the first death waited for the last by rule.
- **Rounds alone would help.** They made hangs sit out later, since twins had a say only once they had followed the latest regroup.
- **Hosts should send less.** A pod's 3,000 witnesses were the coordinator's own choice.

## What stands in the way

- **The survivors' 8 s cannot be met over a whole run with a global batch.** Thirty replicas are out for over a minute, since no plan comes before 50 s.
  On real machines the seven steps after the faults were 1.1 to 2.3 s longer each, or 12 s in all, both before and after.
- **Names are 2 s over their limit, and the worst can miss 6 s.** About half is the wait for company, and half that the decider is behind. At 16,384 hosts its profile is flat:
  the rules 0.13 core, repeats 0.06, changes 0.05 and looks 0.05.
- Each view still costs an agent a rewrite of its memory, which was a fifth of a pack's time. Putting that off would weaken what shows a restore, so it was left.
- Once the whole job has regrouped, bundles on real machines grew from under 100 kB to 470 kB. That was not traced.
- Witnesses go on probing a dark pod for two time-outs after it is replaced, and each look walks those probes.
