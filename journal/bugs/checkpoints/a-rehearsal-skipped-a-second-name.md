# A rehearsal left its weights under a real file's second name

**Found by** an independent model tester (tools-t2).

**How it showed.** `best.pt` was a hard link to `last.pt`. The script renamed the second and linked the first anew, which was then not put back.

**Cause.** A renamed file was marked by its inode, so that its new name would not be kept. That also skipped its other old names.

**Fix.** Only a name that the rehearsal has written is skipped.

**Test.** `test_files_are_put_back_after_a_touch_a_hard_link_or_a_save_with_no_join`.
