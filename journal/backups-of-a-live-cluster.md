# Backups of a live cluster

## The problem

The runbook said how to restore, and not how to back up. An operator who tried used `tar` on a running coordinator's data directory. That can lose data in two ways, and says nothing of either:

- Every 2,048 records, decided records move from `ledger.log` to a volume. `tar` reads `ledger/` before `ledger.log`, so records that move between those two reads are in neither.
- An event is acknowledged by a majority, which need not include the coordinator that is copied.

## Options

| Option | Outcome |
|---|---|
| Stream an archive through the API | Not built. It works from any machine, but sends up to 160 GB through the process that serves operators, and needs a restore command and a new stored format |
| Copy a majority's directories | Not built. It needs access to three machines, and three times the space |
| Copy one directory in a safe order, after a barrier | Chosen. The result is a data directory, so every `--data-dir` command reads it, later releases open it, and a restore is `cp` |

## The barrier

The first version used the end of a search for events as its barrier, since that already asks the peers whether they hold more. The test sent a batch every 20 ms to the other two coordinators only, as when hosts cannot reach the third. No try in 30 s was confirmed, for two reasons:

1. A search counts as stale while the store knows of any event that it lacks, even one that was acknowledged after the search began. Under steady load, that is always.
2. A route that asked only about earlier events failed in the same way. I had guessed that the first reason was the whole cause. But a read waits 0.6 s for its stores, and a store waits 1 s for the host's own copy before it fetches a peer's.

So `/v1/barrier` waits 2.6 s, which covers that grace and one retry. With it, the test's backup is confirmed.

Without a quorum, the copy is still written, with exit status 4. An operator who is about to run `recover` needs a backup more than anyone.

## A restore

A restored disk is an old disk, and may have forgotten votes that it cast. The ledger already treats such a disk so: it catches up before it votes. So a restore needed no code, only a test under load. The audit takes backups amid its faults, and checks each against what had been acknowledged before it began.
