# A dead path was not named after another host had rebooted

**Found by.** The fuzzer (`everything`, 12200084).

**How it showed.** A path died while another host was down. That host came back, and the path then went for 101 s with only
verdicts that named nobody.

**Cause.** No path is judged while another has only just opened, since the rest may be about to. An agent reports again once such a
return has lasted a settle time. It timed that report from the kernel's first answer, but the path's age from the agent's, which
comes later after a reboot. So its last report showed a path that had just opened, for as long as nothing else changed.

**Fix.** The report is timed from the same moment as the age. The path is now named in time.

**Test.** `test_a_return_is_reported_to_have_lasted_though_the_kernel_answered_before_its_agent`, which failed without it.

**What is left.** In that run the job later moves for a moment and stops at the same path. A verdict that names nobody then comes
1 s before the right one, and dates the stall from when the path died.
