# A rehearsal lost a file that was saved before `join`

**Found by** an independent model tester (tools-q1).

**How it showed.** `torch.save` replaced a real file as the script started. The rehearsal passed, and the original was gone.

**Cause.** The watch on Python's own writes began as Python started, but native writers were wrapped only in `join`.

**Fix.** The same watch wraps each as it is imported, also in a child that never joins. The wrapping in `join` is deleted.

**Test.** `test_files_are_put_back_after_a_touch_a_hard_link_or_a_save_with_no_join`.
