# A kernel that gave up a wait convicted its host

**Found by.** An independent model tester (reports-5, on 0.4.0).

**How it showed.** A DeepEP kernel printed its time-out and trapped. The rank's "unspecified launch failure" named its
host.

**Cause.** A kernel's line has no rank's label, and a CUDA error was never asked whether it ended a wait.

**Fix.** It is now, by the unlabelled lines before it and by its times.

**Test.** `test_a_kernel_that_gives_up_a_wait_convicts_nobody` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** The first try took a CUDA error with no class for a generic one, and lost a culprit that failed at
its start. HybridEP's and symmetric memory's words were not checked against their source.
