# After the ranks' command was changed, `status` only asked for spares

**Found by.** An independent model tester, tools-n6.

**How it showed.** No rank started, and no screen mentioned the command.

**Cause.** Hosts were unfit for it, and nothing carried that reason to the reports.

**Fix.** `status` names those hosts, and says to put the command back, or to stop and start the job.

**Test.** `test_a_holder_whose_command_has_changed_is_told_of`, and tools-n6.
