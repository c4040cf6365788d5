# A slow host with no verdict costs nothing

**Found by.** The project's own list of known issues. **It is open.**

**How it shows.** A host that is 1.2 times slower, with no spare to replace it, gets no verdict. `report` lists it as slow, and charges nothing.

**Cause.** Costs are a fold over the ledger, which holds nothing on such a host.

**What was tried.** Each entry's stamp also bore the delay that the slowest host adds to a step, and the fold charged it for the steps since the last stamp.
A first form charged a host twice once it was named. The second took that back. These are simulated runs of 110 s, one seed each:

| A host is slower by | The job lost | Shown today | First form | Second form |
|---|---|---|---|---|
| 1.2, with no spare | 14.4 s | 0 | 9.8 | 9.8 |
| 1.1 | 8.0 s | 0 | 6.8 | 6.8 |
| 1.2, with uneven steps | 8.0 s | 0 | 3.6 | 7.1 |
| 1.2, from the start | 18.0 s | 0 | 13.7 | 13.7 |
| 1.2, for 40 s | 6.5 s | 0 | 2.0 | 2.0 |
| 1.4, and it is named | 3.9 s | 3.9 | 7.8 | 3.9 |
| 2, and it is named | 9.8 s | 9.8 | 19.5 | 9.8 |

It is 11% to 70% too low, and still fails the test, which allows 25%. A stamp comes only with some other record, and a slowdown shows only once it is beyond doubt.
It also lists a disturbance for each record. Doing better takes records of its own, so it was not kept.

**A coordinator that is cut off for a whole evaluation** sees a gap with no steps, and charges it as an outage. We had it count a silence only while a majority
said the same. In a decider with two peers and a gap of 30 s, the false charge went, and so did that of a real outage. A coordinator that hears no host
names none to its peers, since it may be the one that is cut off, so no majority ever says it. That was not kept.

**A script with no hints** tells no step, so nothing shows how much it redoes. Nothing was tried for that.

**Test.** `test_a_slow_host_with_no_verdict_is_charged_for_the_time_that_it_costs`, expected to fail.
