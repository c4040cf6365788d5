# A sound waiter is fenced if the coordinators restarted after a host went silent

**Found by.** The outside check, with seeds 530109 (`one-spare`) and 530110 (`long-time-out`).

**How it showed.** A host froze or was killed, and every coordinator then restarted. The verdict was ambiguous between it and
its one waiter, which was fenced until it passed its tests. The check's `innocence` and `aside` fail on that.

**Cause.** Not traced. By its words it is the rule for a silent host whose kernel answers, which cannot clear a lone waiter.
Our guess is that new coordinators lack the last report that would have cleared it.

**Fix.** None; it is open, and the check was not eased.

**Test.** The expected failures for one waiter in `tests/virtual/test_indistinct.py`. None of them restarts a coordinator.
