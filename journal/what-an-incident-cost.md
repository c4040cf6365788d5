# What an incident cost

## The problem

The page added up six stages of the response (notice to regroup) and called that the lost time. In a
browser it read 921 ms for a job that had stood for 26 s under `pause`, 1.2 s for a dead path that cost
8.3, and 1.3 s for a rollback of 12. Three of the stages lived in one coordinator's memory, so 763 ms
became 15 ms after a restart, and two coordinators showed 10.1 s and 12 ms for the same incident.

The stages were the wrong quantity. They time the response, and since survivors train through most of
it, that has less and less to do with what the job loses. The design defines lost time by steps: how much
later the job reaches a step than it would have.

## Options

| Option | Same everywhere | Lasts | Ledger growth | Why not |
|---|---|---|---|---|
| Read the ranks' step metrics from the evidence store | Only once repaired | No: bulk evidence expires | None | It would also scan a storm for each read |
| A record of step times every minute | Yes | Yes | 525,600 records a year | Nearly all of them would say that nothing happened |
| One cost record when an incident ends | Yes | Yes | One an incident | Only a coordinator that was up at the start knows the start |
| **Stamp every entry with the proposer's latest step** | Yes | Yes | About 30 bytes an entry | Chosen |

Only the last was built; the others fell on paper. With a stamp on the entry that opens a disturbance and
on the one that ends it, the cost is a fold. No coordinator has to live through the incident, because a
heartbeat says how old its step is: one that restarts during a stall still stamps the right moment.

A disturbance that ends with a rejoin has a record at the right time, `Healed`. The others (a stall that
lifts, a replica that is parked) end with a step, which has none. For those a coordinator adds one `Note`,
only for its stamp.

## Details that mattered

- **The first sight of a step is not its time.** With eight hosts, heartbeats come in bunches 0.5 s apart,
  which is more than the loss that is to be shown. So ranks publish when they applied the step.
- **Charges, not episodes.** The first sketch kept one episode open while any replica was out. A replica
  that is parked for three days would have pooled every incident of those days. Now each disturbance has its
  own charge, and a parked one stops sharing in lost time at the first step without it.
- **A sit-out comes before its verdict,** by 50 s for a hang. The verdict takes over the sit-out's charge.

## Result

`tests/operator/test_costs.py` holds the figure against the harness's own, which comes from a twin run with
no fault. In twelve classes of fault, with a rollback, a parked replica and three coordinator restarts among
them, the two agree within 0.15 s and on every dropped replica-step. Those runs have even steps. With uneven
ones the system has no twin, only a mean, and the error is what the steps varied during the incident.

## A figure needs its margin

On the main job, three incidents that the harness put at 0.3 to 1.0 s all read 0. The ledger showed why. The
usual step was the mean of the job's first three, 10.48 s, and the steps later settled at 10.2. Over the five
steps of the first incident that drift alone is −1.4 s. The harness has the same problem and hides it the other
way, by taking the quickest tenth of all steps as normal.

| Option | Why not |
|---|---|
| Also learn the usual step from the steps inside an incident | A storm that slows the survivors is a real cost, and would vanish |
| Add up only the periods that lost time | With uneven steps it reports a loss for every healthy period |
| Subtract each rank's own computing from its step | In a pipeline, no rank's computing is the critical path |
| **Say how far off the figure may be** | Chosen. Nobody can know what the job would have done |

The margin is the standard error of "k steps, less k times the mean of n". With two deviations it covered the
twin run's figure in 51 of 60 runs with uneven passes (dead GPU, hang and rollback; 20 seeds each), since the
deviation itself came from five steps. With Student's t it covered 56.

A script with no steps was charged until the next entry, so 9 s too long when it moved again during a loss of
quorum. A stamp now also says for how long the job had been moving.

## A page that never drew

The first browser test against real coordinators found a blank page after a reload. The clock order is fetched
beside the page, and redraws it on first arrival. Until the first drawing, each attempt forgot that order, and
when it arrived before the rest, its redraw cancelled the drawing in hand, for ever. The staged API had always
lost that race. Orders are now kept by ledger and incident, and never forgotten.

## Before any step has been timed

A lone coordinator was down from step 14 to 76, and then all ranks were killed. `report` said "0 ms lost" and 100%, for 7.3 s with no step. It had timed no step, and took the
configured one, which was many times the real one. The first mend charged a full restart at least its own time, less the steps since. Those few steps were still worth more than the restart
at the configured time, so the tester's next run failed again. Now a period with no timed step gives a range, from that guess up to the whole period: "up to 17.9 s", and a goodput between 23% and 100%.

## The rules in 0.4.0

The [manual](../docs/api.md) gives what a user needs. These are the details that it leaves out.

Lost time is how much later the job reaches a step than it would at its usual pace, which is the mean of the last 32 undisturbed steps. An incident's `cost.lost_s` covers the period up to its recovery, and overlapping incidents share that equally, as do the hosts of one verdict. The report also counts stalls and slow hosts that get no verdict. Declared sections are no loss, and nor is a checkpoint's long step. `replica_steps_dropped` counts the steps that replicas missed, less those that a standby covered. Goodput is the share of the job's time that was neither lost nor missed by a replica. Under a global batch, an absence shows as lost time alone.

Steps vary, so about 19 figures in 20 are right to within `margin_s`, and screens show a smaller loss as "under 1.2 s". The margin can be several steps wide until 32 steps are known. A report over a period counts its share of an incident that began before it, with a margin. While no training host is heard, the job may be training or evaluating. Whatever part of `lost_s` that leaves in doubt is also in `unheard_s`. Screens then give a range, of which `goodput` is the low end, and the disturbance counts in `unmeasured`.

These figures come from the ledger, so once they are `settled`, every coordinator gives the same ones. They have these limits:

- A stall with no verdict counts if it lasts 2 s, and some coordinator runs during it. An elastic script that computes or sleeps between steps in every replica loses nothing. Any other evaluation looks like a stall unless the script declares it.
- A script that gives no step hints is charged only for the time that it stood still. Its goodput is shown as "at most", and an outage of the quorum can overstate that time.
- With steps under 0.5 s, a replica's first steps after a rejoin can count as dropped.
- Incidents in records before version 3 have no cost. Nor has an outage of all hosts, if the coordinators restarted in it and the job never ran again. Goodput is then shown as "at most".
