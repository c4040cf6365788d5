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

## The rules in 0.4.0

The [manual](../docs/formats.md) gives what a user needs. These are the details that it leaves out.

### A coordinator's data directory

| Path | Holds |
|---|---|
| `ledger.log` | Votes, and the latest records with their evidence bundles |
| `ledger/NUMBER.log` | Earlier records, compressed, from that slot on |
| `ledger/*.snapshot` | Caches that speed up a start, which may be deleted |
| `ledger/notice` | For how much running time `status` has said that the ledger is near its limit |
| `urgent/`, `bulk-N/` | Events, which `firstfault.store.reader.EvidenceReader(folder)` reads |
| `urgent/ages`, `bulk-N/ages` | For how long each of those files has been kept. Without it they count as new |
| `whole`, `urgent/whole`, `bulk-N/whole` | Empty while that folder is new or damaged. After its repair, the damage that is still in its files |
| `extent`, `urgent/extent`, `bulk-N/extent` | How far that folder's logs reached at their last sync. After a copy, a move, a `chown` or a `chmod`, the folder counts as damaged until it is repaired |
| `lives` | The latest life in which each coordinator is known to have caught up, by which peers tell an old disk |
| `superseded-N/` | The `ledger.log` and `ledger/` of a history that a `recover` went on without. `--data-dir` reads it, and it may be deleted |
| `ledger.damaged`, `NUMBER.damaged` | A file as it was before its header was rewritten |
| `gateways-N`, `lock` | Empty files that record the number of bulk folders, and lock the directory |

### Compatibility

Two processes talk if their ranges of frame versions overlap, and otherwise both log which one to upgrade. This release speaks only its own version, so an upgrade to it needs a stop. A new field with a default needs no new version.

A verdict of rules before version 7 has no `claim`. It is read as a `fault` if it is attributed for a hardware error, and otherwise as an `origin`.

`replay` checks an earlier release's verdict against the events in its bundle, and prints it as it was recorded. It notes on standard error what today's rules would say. They ask for evidence that an old bundle may lack: of 1,081, they gave other roots for 22, and lost a right root in 8 of those.

To change a stored format, raise its constant and keep reading the old version. `tests/fixtures/` holds a data directory and a checkpoint folder from each release, and the tests open them all. Before a release, add its own with `python -m tests.fixtures.make_data_directory VERSION` and `python -m tests.fixtures.make_checkpoint_folder VERSION`.
