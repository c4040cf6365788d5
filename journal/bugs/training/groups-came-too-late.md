# Groups and frozen flags were restored too late

**Found by** an independent model tester (clients-q3).

**How it showed.** A phase set the rate of a group that a skipped phase had added, and raised `IndexError` in each new process.

**Cause.** Groups came back only at the loop's top, or after a warm-up, since the script may yet add one itself.

**Fix.** The state records the added groups and changed flags as each phase opens, and a new process opens the job's phase with them.

**A sound twin.** `if epoch >= 1 and not added:` would then add its group a second time, which PyTorch refuses. So such a group makes way
for the script's own.

**What the fix broke.** An independent model tester found that such a group lacked the script's own keys, such as a scale for its rate
(torch-s7). It now has its numbers and text. Any other values come at the loop's top, or the warm-up's end.

**Tests.** `test_a_phase_opens_with_the_groups_and_flags_that_skipped_ones_left` and
`test_a_late_process_may_still_add_a_skipped_phases_group_itself`.
