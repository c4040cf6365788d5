# A frozen host is not named while another host's rank hangs

**Found by.** An independent model tester, last-3, first in the outside check with seed 739214.

**How it shows.** In an unchanged job, all of one host's processes freeze while its kernel answers, and another host's rank hangs in the same step.
Only the second is named. The outside check's `unchanged` cluster waited for the first for ever, which gave its nine violations.

**Cause.** A silent host whose kernel answers is taken to have lost only its agent while it waits with a host in trouble. The verdict now [lists it as a lead](claims-beyond-the-evidence.md). We first called that undecidable, and let the checks count a lead as an answer. But a stand-in with real-time priority cannot be starved, so such a host could be named, and the checks are as they were.

**Fix.** [It is now named](../../the-rows-of-wrong-answers.md) if its stand-in has that priority.

**Test.** last-3 in `tests/bugs/cases.txt`, and `beside_a_hang` in `tests/virtual/test_same_evidence.py`.

**The same seed's `defaults` cluster** had two violations in 165 failures. An ambiguous verdict held a sound waiter whose agent had been killed 1.2 s before, and
a script did not repeat that. And an Xid and a kill, a second after their host's agent had died, got two true verdicts and one plan. Neither has a test.
