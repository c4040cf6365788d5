# A lone coordinator does not start over a hole in its ledger

**Found by.** The project's own list of known issues. **It is open.**

**How it shows.** A volume of the only coordinator's ledger is damaged. It refuses to start, and says to restore the folder or move it aside.

**Why no fix is possible.** Take two ledgers that differ in one record: one evicts a host there, and the other does not. Destroy that
volume in each, and what is left cannot say which it was. A start would have to guess, and could give that slot, or an epoch, a second value.
Agents hold orders and not records. The decider's snapshot may cover the hole, but only for the same code, and the verdicts in it could
no longer be replayed. A second copy on the same disk, or parity, would be a new feature. Three coordinators are that second copy.

**Test.** `test_a_lone_coordinator_starts_over_a_hole` in `tests/operator/test_sick_coordinators.py`, expected to fail. The test before it holds the refusal.

**An attempt.** We let a start pass over a damaged volume, and rely on the snapshots. A real lone coordinator had 12,000 records, and its first volume was spoiled. It started and decided again, but could not give its first incident's bundle. We then spoiled the snapshots, as any upgrade does, and it never started again. So it moves the refusal to a day when the last good copy may be gone, and when restoring one loses every record since. It was not kept.

**A correction.** The two ledgers above would not leave quite the same files. Later volumes hold a 12-byte digest of the lost records, which can confirm a guess but cannot give them back.
