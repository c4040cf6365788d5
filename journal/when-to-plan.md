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
