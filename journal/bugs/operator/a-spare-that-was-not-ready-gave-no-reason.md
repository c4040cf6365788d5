# A spare behind a dead path gave no reason for not being ready

**Found by.** An independent model tester, page-7.

**How it showed.** Its card read "not ready", and "It is a spare on probation".

**Cause.** Only a failed health check was carried to a host's row.

**Fix.** The row names the other end of the dead path, so `hosts`, `why` and the card all do.

**Test.** `test_a_spare_behind_a_dead_path_says_why_it_is_not_ready`, in a browser.
