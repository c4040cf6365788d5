# One check for every plan, and one queue of planned work

## The problem

Testers found that planned work lost steps and blamed sound hosts with no fault, and that one coordinator of three could restart a job that was training. Many parts draft plans. Each had to remember to ask for a save, to withdraw a live replica, and to doubt its own hearing, and each forgot one. Evictions and resizes ran side by side, and the code for evictions read "not yet" as "all at once".

## The check

`recovery/gate.py` sees every draft. It returns the draft, the record that must come first, or why it waits. A draft that waits no longer hides those behind it, such as the note that greets a restarted agent.

A veto alone is not enough: a prototype with one stalled two evictions. So each drafter was mended too, and the gate's rule on bystanders should never fire.

The save before a verdict's plan is still asked for by `Incidents`, since it also decides whether a verdict is held. A second timer in the gate would have doubled that wait.

## Who may conclude from silence

| Option | Why not |
|---|---|
| Veto a coordinator that misses half of the job | The prototype. It passed the three cases, but one missed host of a side is enough to blame its neighbour, and two coordinators that miss different halves veto each other |
| Veto one that misses any host, for a limited time | The false verdicts of the cases stay drafted for minutes, so they would only come later |
| Veto one that misses any host, unless enough peers to make a majority miss as many | Built first, as it needs no new word. But a peer that is behind, or hears nobody, tells of no silence and so looks perfect. With two peers 12 s behind, the one that kept up could not name a dead host, and `test_behind.py` failed. It made the very mistake that it was to mend |
| Veto one only on the word of a peer that is up to date, hears a host that it misses, and misses fewer | Chosen. The one that hears best always passes, with no timer. It adds one field between coordinators, so frames have version 7 |

Verdicts on a record, or on a stuck host that the coordinator hears, always pass.

## The queue

`recovery/planned_work.py` takes the changes that the ledger shows to be wanted, in a fixed order. The order of asking was considered, and needs the slot of each request in the state. A shrink goes before an eviction because an eviction with no spare would park a replica that the shrink needs.

It stores nothing new in the ledger. Stages follow from the view: `leaving`, and who sits out as withdrawn. Its patience is still timed by each coordinator, so a restart can only lengthen a wait. A withdrawal still lapses 3 s after its plan was last due.

## The search

`tests/virtual/test_any_order_of_work.py` runs every order of evict, release, resize, rollback and one fault, with steps of 0.1 and 10 s, over four shapes of job. 88 of those 216 runs fail on 0.4.0. A run with 120 s steps costs fourteen times one with 10 s steps, so those cover only each pair of neighbours.

Its first form required that no step at all be trained twice, and failed in 11 runs: the job trains on while a replica saves. It now counts the steps from before the save was asked for.
