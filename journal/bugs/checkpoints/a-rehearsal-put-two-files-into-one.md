# A rehearsal put two files back into one

**Found by** an independent model tester (tools-q2).

**How it showed.** The script made `best.pt` a hard link to `last.pt`. Afterwards both held the real `last.pt`.

**Cause.** Each original was written into whatever file had its name.

**Fix.** That name is unlinked first, unless it is still the file that was copied. Always unlinking would leave a real file's other
names with what the rehearsal had written in place.

**Test.** `test_files_are_put_back_after_a_touch_a_hard_link_or_a_save_with_no_join`.
