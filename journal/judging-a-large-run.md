# Judging a large run

## The problem

`sim merge` had not ended after ten minutes on 32 faults at 131,072 ranks, so ten checks gave no result and there was no goodput. Three things multiplied:

| What | By what | Now |
|---|---|---|
| 415,604 starvations of ranks | Every sit-out and plan, and every step and plan again for each | For each replica, only the one that ends last of those that had begun. A replica that has recovered from that one has recovered from the rest, so the answer is the same |
| Millions of first symptoms, sorted each time | Every finding, three times | Indexed by host once. `History.of` keeps its sorted lists |
| A table of 16,384 hosts' places | Every question about a fault's replicas | Kept for each set of moves |

The other eight checks were never slow. They had only come after `dropped` in the list.

## The same judgements

The old and the new checker judged 280 histories: the 32 small scenarios in virtual time and three saved runs of real processes, each in eight variants. Those had no faults,
later faults or earlier symptoms, with and without 5 to 80 random starvations. Violations, each verdict's `cites` and `explains`, and every replica's end of stop at every decision were
equal byte for byte. They held 142 violations of `dropped`, 8 of `causality` and 251 of `blame`.

`tests/harness/test_large_histories.py` counts calls. With four faults, one more starvation cost 105 calls and one more symptom 6. They now cost under 12 and 3, however many faults there are.

## What is left

Six faults at 131,072 ranks leave 891 MB, and `sim merge` took 86 s on them. The checks were 3% of that. Reading and joining five stores' receipts took 47%, saving 11%, the twin 10%, and recomputing
the states 6%. All are linear.

`dropped` excuses a replica that its machine starved, as it did. On busy machines that is nearly every replica, so count the sit-outs against the faults too.
