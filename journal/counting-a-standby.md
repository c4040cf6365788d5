# What operators are told of a standby

## A standby is a replica

`Job.dp` counts every replica that runs, and `Job.seats` is the user's `dp`. The other way round, each of about 70 uses of `dp` in ranks, views, plans and
the topology would have had to add the standbys, and a missed one would leave a replica unfenced. This way a missed one shows a count that is one too high.

The standbys' hosts are the first spares. Appending them is right only for `replica_major`: under `stage_major` every later stage would move to other hosts.
So they are put where the layout has the standbys' ranks, and racks are counted without them.

## No alarm for a standby that is in use

Every fault uses the standby for a minute or two, so an alarm would page for each, and for each flap. `status` has a note at once, and Prometheus a ticket after 15 minutes.

## The cost of an absence

The report charged an absent replica's share of each step. Under a global batch the same absence also makes steps longer, so goodput paid for it twice.
Coordinators could not know which kind of loop runs, so ranks now say whether they keep the batch, and whether they have a seat.

| Loop | An absence is charged as |
|---|---|
| `step.batch`, no standby left | Missed steps |
| `step.batch`, covered | One batch, for the step in flight, unless the replica was a shadow |
| A global batch | Lost time, or missed steps once the replica is parked and the slower pace has become the usual one |

I first counted the step in flight as a dropped replica-step. The harness counts a shadow as present, so the two differed by one in four of eight cases.
Goodput now pays for that batch, and the count does not. In virtual time, over four kinds of fault and both kinds of loop, the report's waste is within 0.1 s
of what the steps' batches and times show.
