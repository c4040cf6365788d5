# A log that was rotated out of its folder is not read

**Found by.** An independent model tester (the rest of launch-m6). **It is open.**

**How it shows.** With no agent running, the log is moved elsewhere. A fatal record in its unread part gives only a `skipped` event.

**Cause.** Nothing says where the file went.

**What was tried.** We also searched the folder above, and those beside the log's. That passed the test. But where each host has a
folder of its own, and their logs begin alike, the agent then found its place in another host's file and read that host's Xid as its own.
A told gap is better than a sound host in quarantine, and a file can always go further, so it was not kept.

**Test.** `test_a_file_that_was_rotated_out_of_the_logs_folder_is_read`, expected to fail.
