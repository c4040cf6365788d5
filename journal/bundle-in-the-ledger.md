# The bundle travels in the ledger, and agents get orders

## The problem

A verdict may commit only once its evidence is on a majority, and that evidence must live as long
as the verdict. Then 3,072 agents must learn the result quickly, including agents that were away.

## Where the bundle goes

| Option | For | Against |
|---|---|---|
| Store it first, then commit its digest | Small ledger values | One more synced round trip before every plan, and separate rules for its catch-up and retention |
| Cite event ids | Smallest | Silence is no event; replay needs the whole store; retention must track citations |
| Put it in the ledger value | Durable exactly when the verdict is; catch-up and retention come free | The ledger grows |

The size decided it. With all 24,576 ranks reporting, a bundle packs to 0.30 to 0.34 MB in 17 to
24 ms (six seeds of `firstfault bench rules`). At twenty such incidents a day that is under 2.5 GB
a year, and a fatal record's bundle is far smaller, because it is decided before most hosts report.

Pruning the bundle to the cited events was considered. The chain's totals would then be wrong or
unverifiable, so it was not built. The ledger is never trimmed, which is a known limit.

## What agents get

Pushing every record to every agent would now mean 1 GB from each coordinator for one verdict. An
agent needs only the result, so it gets `Orders`: the view and a few flags, under the number of
records that they add up to. A higher number supersedes a lower, which makes repeats, reordering
and a week's absence the same case. The fold over records is written once, in the coordinator.
