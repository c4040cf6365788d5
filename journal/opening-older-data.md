# Opening what earlier releases wrote

The kept fixtures have four incidents each, and were chosen by us. So before 0.2.0 we ran the code of `c923868` and
`714818e` afresh, and opened what it left.

## Real runs

Twelve of each release's scenarios ran on real processes, of which `c923868` lacks one. For each of the 23 runs, today's
code listed the same incidents, events and number of records as the release itself did. All 25 bundles replayed to
the same roots, and 232 agents' folders opened. Today's coordinators then started on each run's disks and decided a new
record.

## Fuzzed runs

Their own fuzzers drew 717 runs with new seeds. Every one of the 6,554 records was applied, and no bundle failed to
open. Of 1,081 bundles, 22 replay to other roots: 7 of 583 from `c923868`, and 15 of 498 from `714818e`. The
[earlier sample](reading-logs-and-dumps.md#older-bundles) had 7 of 826, but the restating had been fitted to it. We
compared each with the faults that were injected.

| Bundles | Stored verdict | Replay |
|---|---|---|
| 11 | Left out a host that had failed, or named nobody | Names it |
| 2 | Blamed a sound host | Names nobody; names another sound host |
| 1 | Named nobody | Gives no verdict |
| 4 | Named a hung host, three of them while it loaded | Says that it stopped, and blames nobody |
| 2 | Named a host whose rank had crashed | Blames nobody, since no twin had reached that point |
| 2 | Named a failed host whose agent was down | Gives no verdict |

So eight lose a right root. We take it that today's rules want a control or an answer that those releases did not
collect, but did not trace each. The stored verdict is never changed, and `replay` shows it beside its own.
