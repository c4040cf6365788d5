# A sound backup read as damaged

**Found by** an independent model tester, as upkeep-6.

**How it showed.** A segment expired while the copy ran, and `events --data-dir` then called the copy damaged.

**Cause.** The copy's `extent` was taken first, and still counted that segment. By reading, and then by a test, half of a write at the end of the last segment had the same effect.

**Fix.** After the long copy, a short second pass takes each lane's `extent` again, drops what has expired, adds what is new, and cuts the last segment to what was synced.

**Not taken.** Editing the copied `extent` needs the sizes of files that are gone. Holding every segment open from the start would take 25,000 descriptors for a full lane.

**Tests.** `test_events_that_expire_or_arrive_meanwhile_leave_a_sound_copy` and `test_a_write_that_is_under_way_is_no_damage`, in `tests/coordinator/test_backup_contents.py`.
