# A slow host was charged for whole steps

**Found by.** An independent model tester, page-1.

**How it showed.** The report gave 12.4 s lost, where the steps showed 6.8 s.

**Cause.** We guessed at two charges that overlapped. A trace of the fold showed a usual step of 0.02 s: the host's latest
delay, 0.98 s, was taken from a step time that still trailed the slowdown, 0.99 s.

**Fix.** The usual step is the greatest of three lower bounds: that one, what the other hosts compute for, and the job's mean
step less the slow steps' share.

**Test.** `tests/operator/test_costs.py`. A host that is four times slower lost 4.4 s, and was charged 22.4 s before and 3.5
s now. Our first case, with three times, passed on the old code.
