# A log that was rotated into a subfolder, or packed by xz or bzip2, was not read

**Found by.** An independent model tester, launch-m6.

**How it showed.** A fatal record in the unread part gave only a `skipped` event.

**Cause.** Only the log's own folder was searched, and only gzip was unpacked.

**Fix.** A subfolder is searched too, and counts only if a file there holds the bytes before the bookmark, since it may have
another host's logs. xz and bzip2 are unpacked. We first gave all three one limit of 64 MiB, but they unpack at 236, 63 and 7
MB/s, so bzip2 would have held the agent for 9 s.

**Test.** `test_a_file_that_was_rotated_into_another_folder_is_read` and its neighbours.

**Costs and limits.** Nothing says where a file went that left the folder, and `open_by_handle_at` needs a privilege and
misses copies. That is still only reported: see [what was tried](a-log-rotated-out-of-its-folder.md).

**zstd and lz4** are unpacked by their own programs, which a host that packs with them has. Their status shows a file that was cut
short, and lz4 needs no new dependency. `test_a_file_that_was_compressed_unread_is_read_or_told_of` packs with the real programs.

**What the first fix broke.** A file in a subfolder hid later ones beside the log, and an Xid was lost (launch-p6):
`test_an_archived_file_hides_no_later_one`.
