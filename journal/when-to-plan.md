# A verdict is not a plan

## The problem

0.1.0 tied what it did to which rule had fired. A hang was "alive, so wait for the time-out", and a
silent host or a dead port was "gone, so act at the stall limit". With its own simulator's 6 s
time-out the two limits were the same, so nothing showed. With a 600 s time-out both were wrong:

- A hung replica sat out for 550 s beside idle spares.
- Four ports that were down for 60 s rolled the job back, and left four sound hosts in quarantine.
  One dead GPU later, the job stopped for good.
- A held verdict was dismissed when the *job's step* rose. An unchanged script has no steps, so its
  verdict never closed. And since the others step on while a replica sits out, a hang that still
  stood was dismissed, and opened a second incident a second later.

The question that matters is not whether the root is alive. It is what the plan would cost.

## The options

A partial plan with spares costs the survivors nothing more, so it goes with the verdict. For a
rollback there are three choices. `python -m experiments.policies.outages` freezes one host at step
15 of a job that needs all its replicas: 10 s steps, a checkpoint at step 10, 120 s to restart. The
figures are seconds of training lost, in virtual time.

| Roll back | Out 60 s | 120 s | 200 s | 300 s | For good |
|---|---|---|---|---|---|
| At the verdict (0.1.0) | 236 | 236 | 236 | 236 | 236 |
| After as long as the plan would cost | 59 | 119 | 199 | 417 | 417 |
| At the time-out | 59 | 119 | 199 | 299 | 787 |

The middle one is the ski-rental rule: never worse than twice the best choice in hindsight (1.8
times here, against 4.0 and 3.3). It is a real loss for a host that is dead for good, and we took
that, because only the first choice also sets sound hosts aside.

A live root gets the whole time-out instead. It may be saving, and then it is doing useful work.

## Closings carry the sanctions

In 0.1.0 the ledger's fold worked out quarantines and strikes from each verdict. Any change of policy
would then have changed what an old ledger adds up to. Now the proposer decides, and writes the
result into the record as a `Closing`. The fold only applies it. The old derivation survives as the
migration of format 1, `recovery/upgrade.py`.

We first meant a closing to be a record of its own, after the plan. But a moved-out host would then be
in the pool between the two slots, and a fatal record on a spare would be ruled on twice. So closings
ride with the plan, and a separate `Close` exists only for what comes later.

## What went wrong on the way

- **A plan's cost is not only its restart.** The first version waited `resync_s` before any partial
  plan that lacked spares. Fuzzing found a dead path, healed at 92 s, whose replica was parked at 65 s
  and never trained again. The same came back as a full restart that parked a replica: 150
  replica-steps against 314 if left alone. A plan that ends short of replicas has no bounded cost.
- **"It resumed" first needed the whole job to be moving.** A script that saves, takes one step and
  then evaluates kept its verdict. Now the root's own ranks must have moved, and nothing else.
- **`View.under_way` is only set in the next view.** We read it as "has trained", so an unchanged
  script's fourth fault was still held. A test with five separate faults found it.
- **An unchanged script in which nobody waits.** We changed our minds twice. All ranks standing still
  is either a storage stall or an evaluation, and nothing that an agent sees tells them apart. We first
  never restarted it. Then start-up faults idled for ever, in 3% of mixed runs, so we restarted at the
  time-out, and that ended a healthy job that torchrun finishes. The real gap was that the wait in
  `init_process_group` was invisible. With that published, "never" is right again: a restart rarely
  mends storage, and the operator is paged at 50 s. An elastic job still restarts at its time-out,
  as 0.1.0 documents, since it can declare its pauses.
- **A verdict resumed only as a whole.** The fuzzer found two silent hosts in one verdict. One came back
  and trained for seven minutes, and was swapped with the other at the time-out. The other's plan
  waited that long too, as the evidence no longer bore out the whole verdict. The same flaw
  quarantined a late starter that was named beside a hung host. Closing the verdict and ruling again
  would have called a host that is still out "resumed", and restarted its clock. So each root now
  resumes by itself, and plans are made for those that are left. That plan came at 159 s, not 602 s.
- **A retry could take a host from under other replicas.** A broken host served all four replicas, and
  its full restart was held for a spare. The retry of one replica that had died while healing vacated
  the host's place, as the host was barred. The verdict then concerned no running replica and closed,
  nothing held the job any more, and it was ended as failed. Stopping all retries during a hold would
  also stop those of unrelated replicas. Instead, every restart set is closed over its barred hosts,
  so that retry is the same full restart, and is held like it.

## The breaker's numbers

We assumed that a large fleet loses about one host in 5,000 in an hour, so that 2% is not chance. We
did not measure this; the floor of four is so that a small job's ordinary bad day does not trip it.

## The rules in 0.4.0

The [manual](../docs/recovery.md) gives what a user needs. These are the details that it leaves out.

### When a plan is made

| The root | The plan comes |
|---|---|
| Has lost a process, or has a fatal record | At once |
| Is none, and an error has killed only some replicas | After one more step, for the replicas that are dead by then |
| Is stuck, silent or cut off, while others hold the state and spares suffice | After 50 s, or the time-out if that is shorter |
| Is a dead path between the last holder of the state and a replica that is out | Likewise, for only the end that is out |
| Is alive between steps, perhaps evaluating, or is a rank that waits for a file or its data | At the time-out. Its replica sits out until then |
| Is alive, perhaps saving, and the plan would be more than a swap | When a rank that waits on it times out |
| Is silent, and the plan would roll back, park a replica or use up the spares | After as long as the plan would cost, or at the time-out if that is sooner or the cost is unknown |
| Is one or two hosts that cannot be reached, and the plan is a full restart | As above, but no later than `policy.max_hold_s` after they were lost. Run `firstfault evict` to say sooner that a host is gone |
| Has rebooted, the plan is a full restart, and a host that writes checkpoints is silent | When that host is heard, or after `policy.join_timeout_s` |
| Is slow | Once a spare is free, and the swap costs less than the delay so far plus ten more minutes of it |
| Is flaky | Once a spare is free |
| Is the whole job | At the time-out. An unchanged script on which nobody waits is left running |

If the host that replaces a slow one is slow from the start, the work is the cause, and the first host is released from that verdict. After such a release, hosts in that place are held against the successor's pace.

A later record closes each verdict. It is `resumed` if the root moved again in time, `confirmed` if a process or device is known to be gone or a whole time-out passed, `replaced` if its processes were ended before that, and `ended` if the job ended first. A later fatal record, failed health check or failed diagnosis turns `replaced` into `confirmed`, and so does a slow host's successor that keeps up. Only a confirmed verdict gives a strike. If a later verdict picks the root out of an ambiguous one whose plan still waits, the other suspects are not set aside.

### The restart set

A plan restarts every replica that has a rank on a root host, and every replica tied to those by `ep`, `shard` or `groups` in the configuration. Carrying it out twice does nothing.

With enough spares, the whole set moves, unless `policy.swap` is `"root"`. With fewer, the hosts that are set aside move first, then those that are struck, unheard or off the network, and the rest restart in place. With too few even for those, the replica is parked until spares arrive. A host that also serves a healthy replica stays. A sound host that was moved out returns to the pool once it passes its health check.

A rank can also ask for its replica to be restarted, as when a loader that cannot be rewound has moved in an attempt that was dropped. That plan has the trigger `script`. It moves no host, blames nobody, and counts towards no limit.

A second fault opens the next epoch, and restarts a healing replica only if it hits that replica. A replica that fails to heal is planned again with nobody blamed, up to three times in a row, and is then stopped until `firstfault resume`. So is one that fails in seven starts in a row, whichever hosts are blamed.

An error that follows the job is not moved again, and its replica restarts in place. If the error returns with no progress, that replica is stopped until `resume`. For a bad batch the whole job is held, since the batch would pass to each replica in turn.

### Full restarts

A full restart loads the latest complete checkpoint. The plan's `escalation` gives its reason:

- `closure_is_whole_job`: every replica is in the restart set, or the script is not elastic.
- `no_live_holder`: no other replica holds the current state.
- `below_min_replicas`: too few replicas would train on.
- `no_root`: the verdict is unattributed, and no replica can train on.
- `operator`: somebody ran `restart --full`.

Unless an operator ran `restart --full`, a sound replica that holds a later step first saves it. That replica may sit out, wait in a step or at a loop's end, or be evaluating. The restart waits no longer than the unsaved steps took, nor than the time-out. After a `stop` it waits for the time-out, and for up to 10 minutes while the save goes on or the saver's agent is away. An eviction does not wait for a save while plans are paused.

While a host that writes checkpoints is silent, other hosts' agents look in the folder for any that it has not told of. So the plan for a verdict or a request waits for each writer's next heartbeat, or for one such look to end, up to `policy.join_timeout_s`. If the only replica that may hold the state is a joiner that is not heard, the plan waits as long for that, unless a restart costs less. While no host is heard, an elastic job gets no full restart, and a request for one fails and says why. An eviction then waits for its plan.

An eviction that would need a full restart only because other replicas are out waits for them, unless the job stands still for the stall limit. It waits up to the time-out plus `resync_s`, and as long again if one is joining by then. Meanwhile another eviction is refused if it would leave too few hosts for both. If a fault does that, the evicted host trains on until there are enough, and `status` says so.

A host whose agent is not heard would start no rank, so a full restart leaves it out if enough others remain. With no spare its replica is parked, and starts as soon as that agent is back. If the port of an unchanged script's store is taken, the restart is planned again on the next of the eight. That plan is marked `false_start`, and counts towards no limit.

After `max_full_restarts` with no new checkpoint, the job is held until `resume`. A restart that an operator or the script asked for counts only if it also answers a verdict. If one of those restarts kept its root for want of a spare, the job starts again by itself once that host can be replaced. For an unchanged script that gives no hints, it counts as progress that it ran and then failed on another host. If a held or paused job can take no further step, `firstfault stop` has a survivor save, and ends the job. A stop that saved less than was trained exits non-zero, and names both steps.

### Who may have a place

A host gets no place if it is set aside, removed or has a fatal record, if its health check or a test has failed, if its launcher is ending, or if it runs other code or another command than `start FILE` gave. A spare must also be heard by some coordinator, with its ports up and a recent pass of its health check. The hosts that train must reach it too: three of them open a TCP connection to each spare twice a second, and `status` names the spares that they cannot reach. A host starts its first ranks of a job only once its check has passed, and the job waits for that. If it fails, or the agent is not heard within `policy.join_timeout_s`, the job starts again without that host, provided that enough others remain.

Each generation of a rank starts once. An agent that has lost its disk reports its ranks as lost if the ledger shows that they trained, or a coordinator heard that they ran. The ledger lists each host's agent before that gets a job's orders. So if an earlier agent may have started them unheard, a plan restarts their replica, and blames nobody.
