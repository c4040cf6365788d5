# A flapping switch, and a broken host that nobody set aside

Independent model testers found both on real processes. Each was a sanction that depended on the order of records.

## A sound host was named as flaky

A rack held one replica, and its switch dropped for 2 s at a time. After 13 flaps, one of its two hosts was named as flaky. The second time, it was drained.

A replica sits out for the first host that is found to be away, and the others of that replica are then probed no further. The count of a host's sit-outs took that record's word that it had gone alone. Only a second sit-out took that back, and hosts of one replica never get one.

| Option | Result |
|---|---|
| Wait before the sit-out, to see who else has gone | Not built. Every survivor would pay for it at every fault |
| Use `lost_together` | Not built. It leaves out silences of under 5 s, and sees nothing when only the training network is cut |
| Label each sit-out by whether the one before was shared | Not built. It needs no record, but each restart of the coordinators lets one through, and the fourth may be the switch's |
| Take back only the shared sit-out | Not built. Any share of missed ones adds up to four in the end |
| Look back after each sit-out, and begin the count again if a neighbour lapsed too | Chosen. A note in the ledger holds it, so a new coordinator agrees |

A lapse is missed heartbeats, a port that is down, or a failed path that does not touch the host. In a job larger than a panel, nobody need have probed the neighbour. So whoever fails to reach a host that has dropped out before is asked to try its neighbours. A verdict now waits two settle times for this hindsight.

We had thought that unchanged scripts were safe, since they never sit out. They were not: with only the training network cut, both hosts were points at which stuck connections met. The same test of company now applies to each spell.

| Run | Before | After |
|---|---|---|
| Real processes, three rounds with places given back | Named after 13 flaps, in the first | 122 flaps, no verdict |
| The same, with only one host's cables flapping | | Named after 4 flaps |
| Five kinds in virtual time (`test_flapping_switches.py`), 7 flaps each | All five name a sound host | None |

A host that is flaky behind a flapping switch is not named until the switch is mended. No verdict names a switch for flaps.

## A held job's broken host stayed in service

Only a closing set a host aside, and a verdict whose plan is blocked has none. The default policy blocks every plan of an unchanged script.

We could have quarantined with the verdict itself. But a site's drain may end the host's processes, and a survivor on it may be saving. So the record comes once the plan is known to be blocked, which is after any save. On real processes the host was drained at once, where it had stayed active for 90 s.

## What stays undecidable

A host whose ports are up and that nobody reaches may have a bad adapter or a bad switch port. `test_a_host_that_nobody_reaches_gets_no_place_and_no_drain_until_that_ends` runs both, and their ledgers are equal. It stays fenced. Draining after a long time would drain a whole rack for one switch.
