# An early barrier ended a rank's start-up

**Found by** a model that tested [the fix of early barriers](a-barrier-before-the-trainer-waited-for-nobody.md), and wrote none of it. No release had it.

**How it showed.** A script had two `main_process_first` blocks before its `Trainer`, and rank 0 took 90 s in the
second. Its replica sat out after 8 s. After 50 s its host was named and the rank was killed. The replacement did the same
work, and met the same end, so the job never began. With only the second block, no rank was killed.

**Cause.** A waiter shows whom it waits for as an operation. By default, a rank's first operation ends its start-up,
and with it the time that `--startup-timeout` allows. So after one barrier, a rank had only the stall limit.

**Fix.** The wait is shown in the state `loading`, as an unchanged script's rendezvous is. Rank 0 is still named as the
origin after 50 s asleep, but there is no plan within its time, and the incident closes as resumed.

**Test.** `test_a_rank_that_has_passed_one_still_has_the_time_that_its_start_up_is_allowed`. On real processes, the job
with two blocks and 75 s in the second then finished with no restart.
