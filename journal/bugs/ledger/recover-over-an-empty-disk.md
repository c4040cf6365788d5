# `recover` over an empty or damaged disk lost a record

**Found by.** The project's own list of known bugs (K13).

**How it showed.** Two of three decide a record. One goes down, and the other comes back on an empty disk. `status` offered
`recover`, which gave that slot a second value, although only one disk was lost.

**Cause.** `recover` took every disk that was up for intact, and left it to the operator to know better.

**Fix.** A disk records that it has caught up, and [each folder](a-disk-called-whole-too-soon.md) whether it is whole. `recover` is refused unless
the whole disks that are up meet every majority. `--absent-lost` is for when the absent ones' disks are gone too, so that the
record is lost already. Starting those on empty disks does the same, but their machines may not exist.

**Test.** `tests/ledger/test_recover.py`.

**Cost.** A first start that lacks a coordinator needs that flag, since a new disk looks like a lost one.

## What cannot be fixed

A lost file, a lost end and a copy of the files [are now noticed](a-disk-that-did-not-know-what-it-had-lost.md). A file system that is
rolled back to a snapshot is not, for it is a disk that was once intact. Let b restart beside a, with c away. In one world b's disk is
intact, and c is gone for good. In another, b and c then decided a record that nobody else heard of, and b was rolled back. Both a and b
see the same bytes in both, so either `recover` never works, or it loses that record. If an agent that is heard was told of the record,
`recover` is refused. Otherwise the record is [kept and shown](../../what-a-recover-goes-on-without.md) when its holder returns.

`test_an_old_copy_and_an_intact_disk_leave_the_same_evidence` runs both worlds. The two disks and every message up to the `recover` are equal,
and a record was decided in only one.

It is also refused if a peer that is up [has met a later start](a-former-disk-looked-whole.md). We weighed one more thing.
`recover` could always ask for `--absent-lost`. It already is the operator's word that
the absent cannot return, so that would save no record. It would break the released runbook's step, and teach operators to pass the
one flag that overrides a loss which is known.
