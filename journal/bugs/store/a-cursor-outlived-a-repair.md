# A cursor was accepted on a restored disk, and gave events again

**Found by.** An independent model tester (record-3).

**How it showed.** After a restore, an old cursor got 200 and 100 events that it had already given.

**Cause.** A backup has the same marks in its segments, and a repair stores what was lost at the end.

**Fix.** A cursor also bears the mark of its folder's last repair, and one that lies past its segment's end is refused. The
second check alone would miss damage before the cursor, and the first a snapshot of the file system.

**Cost.** A cursor gets 421 after a data directory is moved by copying.

**Test.** `test_a_cursor_from_before_a_repair_is_refused` in `tests/store/test_damage.py`.
