# A sound waiter was fenced if the coordinators restarted after a host went silent

**Found by.** The outside check, with seeds 530109 (`one-spare`) and 530110 (`long-time-out`).

**How it showed.** A host's processes froze, and every coordinator then restarted. The verdict was ambiguous between that host and
its one waiter, which was fenced until it passed its tests. The check's `innocence` and `aside` failed on that.

**Cause.** A lone waiter is a suspect if it was stuck already while the silent host could still be seen. The rule took the length of the
silence from the coordinator's own count. A new coordinator had counted 3 s of a silence of 10 s, so the wait seemed 7 s older. A
coordinator that was paused leaves its pause out of the count, with the same result.

**Fix.** A count that began late, or has a gap, no longer shows that the wait came first.

**Test.** `test_a_silence_that_was_not_all_counted_does_not_make_its_waiter_a_suspect`, for a restart and a pause. Both failed without it.

**A wrong guess.** We thought that new coordinators lacked the host's last report. No report had cleared the waiter.

**Why the fuzzer missed it.** Its frozen host has a frozen kernel, and the outside check's kernel still answers.

**What is left.** If the replica has not sat out, no view has shown that the waiter is alive, and the verdict is still ambiguous.
[A dead GPU in the waiter leaves the same reports](what-agents-cannot-tell-apart.md).

**A lead that we could not show.** The gap counts for the rest of a silence, so by reading, a waiter that really was stuck first may drop out of the suspects. We ran 24 pairs of a hang and a later silence, with and without a pause of the coordinators, and each pair gave the same verdicts. None reached that rule, since the simulator's hung rank was never the waiter.
