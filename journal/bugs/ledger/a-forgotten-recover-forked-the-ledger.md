# A forgotten `recover` gave one slot two values

**Found by.** An independent model tester (quorum-1).

**How it showed.** A `pause` and a `resume` both got 200 for slot 2064. The ledger had had a `recover`, and two coordinators
had since been killed in a trim, or repaired after damage to the head of `ledger.log`.

**Cause.** The incarnation follows from the values, but a start skipped the volumes and took it from a note at the head of
the log. Without that note a member proposed and accepted ballots that a member with it calls void.

**Fix.** The log has one `Summary` record, which says up to which slot it stands for the values. A start learns again every
volume beyond that. So a crash in a trim reads one volume, and a lost head reads them all. This also restores the origin, the
list of members, and orphans that the old log implies, and it cures a disk that has forgotten already.

**What else was weighed.** Storing the incarnation in each volume would not have helped volumes that exist. Sending it in
catch-up reports fails once a majority has forgotten.

**What went wrong on the way.** The exhaustive model got trims and `recover` first. Worlds in which two members restart
during the search did not finish in 40 s. With the restarts in their past, the old code forks within 50 states, and in 874
where one voter loses power during the search. All five worlds are clean now, at 58 to 10,916 states. The random runs had
trims and `recover`s all along, and never met the last step. They now check that each member knows every `recover`.

**Cost.** Votes have format 4. The first start of this release reads all volumes once more, at 12 µs a record (one run of
204,800 records).

**Test.** `TRIMMING` in `tests/ledger/model.py`, and `test_all_that_follows_from_a_volume_outlives_the_log` in
`tests/ledger/test_incarnations.py`.
