# A sound majority waited for a slow coordinator that had died

**Found by.** An independent model tester (quorum-7).

**How it showed.** With links of 4 s to the dead one, a verdict took 18 to 20 s. With 13 s, none came in 75 s.

**Cause.** A member held back for three times the worst lag of any peer, living or dead, and fixed that time in advance.

**Fix.** It goes by the lag of the best majority that it can form now, worked out at each look. So it waits only as long as
it would itself be slow. Slow disks count in the same way. The verdicts now took 0.4 and 0.3 s.

**What else was weighed.** A cap on the lag would have brought back [starved proposers that outbid each
other](starved-proposers-outbid-each-other.md).

**Cost.** A slow coordinator's own proposal is now overtaken whenever a quick majority has something to decide.

**Test.** `test_a_slow_member_that_no_vote_needs_delays_no_takeover` in `tests/ledger/test_overload.py`.
