# Errors that follow the job

## The problem

0.1.0 told a host's exception from the job's by its twins: if a twin got past that point, the host
was to blame. That is one moment's evidence. A bug in rank 2, or one corrupt batch, also leaves the
twins unharmed. On a real site, three hosts were quarantined and drained in 17 s.

The missing fact was the past. A bundle now carries *precedents*: the failures of recent incidents
with the same signature. The rules stay a pure function of the bundle.

## What counts as the same failure

Too narrow, and hosts are blamed in turn. Too wide, and a real second fault is put down to the job, and
its replica is stopped. Each row was tried; the last column is what moved us on.

| Tried | Result |
|---|---|
| The same step | Missed the bad batch. Survivors keep their gradients and commit that step, so the batch comes back in the *next* one |
| The same shard, for exceptions | Missed a batch that both stages read. Whichever stage was seen first was a race, and the first host kept its strike on 2 cores |
| The same count of operations, on any rank of an unchanged script | Took five separate kills for one bug. Each life counts from nothing, so equal counts are common |
| Exceptions, memory kills and segmentation faults only | A rank that got SIGKILL wherever it ran drained four spares, with 15 verdicts in 41 s |
| Crashes only | A rank that hung wherever it ran quarantined four hosts, then cycled for ever under the breaker |
| Hangs while loading too | Two twins that really hung as they loaded were cleared, and the job never trained |
| A second host only | With no spare, the rank restarted in place 16 times in 90 s |

What is left is the table in [attribution](../docs/attribution.md#errors-that-follow-the-job). The
evidence that is needed rises as the signature says less: an exception's text is nearly unique, a
kill is not, and every hang looks the same.

## What to do then

Stopping at the first repeat would let one coincidence park a replica until morning. So there is one
more try, in place, and then it stops. For a bad batch, stopping the replica is itself harmful: its
batch goes to the next, and so through all 192. So the whole job is held, and nobody sits out.

## A wrong guess

The first real run of the bad batch gave no second verdict, and we looked in the rule. The fault was
in the agent. The second rank had logged its peer's reset a second before, in the old view, so its own
exception was judged to be a victim's exit. Virtual time had not shown it, because a simulated rank
takes a whole pass to reach its next error.

## Drains

A drain hook cannot be undone when its host is cleared, so [it waits](bugs/recovery/a-cleared-host-stayed-drained.md).

## The rules in 0.4.0

The [manual](../docs/attribution.md) gives what a user needs. These are the details that it leaves out.

When the same failure appears on a second host, the code or the data is the likelier cause. A new verdict then clears the first host, and says what the two share (`recurrence.py`).

| Failure | In the same rank on a new host | In the replica that got the same batch |
|---|---|---|
| An exception | Always | On the second host |
| Out of memory, or a segmentation fault | If the rank has not trained in between | On the second host |
| A mismatch | On the third host in one job | Never |
| Another signal | If the rank has not trained in between | Never |
| A hang | If the rank has not trained in between | On the third host, since all hangs look alike |

A replacement repeats a twin's batch in its first step, so the same exception in both is the job's too.
