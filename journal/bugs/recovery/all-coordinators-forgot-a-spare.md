# A spare that was switched off was named once all coordinators had restarted

**Found by** reading. It is what [an earlier fix](../verdicts/a-spare-that-was-switched-off.md) left.

**How it showed.** A plan moved a sound host out, and it was then switched off. All coordinators restarted, and gave it a verdict and a strike.

**Cause.** Only their memories said that it had been heard after that plan.

**Fix.** The next entry of any kind lists such hosts. That alone failed the test, since no entry came before the restart. So a note is
recorded if one of them falls silent first. A record after every plan would have cost each swap a slot.

**Test.** `test_a_spare_that_is_switched_off_is_not_named_though_all_coordinators_restart` in `tests/virtual/test_restarts_in_turn.py`, which
was an expected failure.

**What stays.** The host and all coordinators may die together, before any entry has followed the plan. The ledger is then the same as if the
host had died just before the plan, when it must be named.

**A later attempt, which is not merged.** Recording the note as soon as such a host is heard made
`test_nor_is_one_that_is_switched_off_just_as_they_do` pass. In virtual time, a host that was switched off with all coordinators 0.05 to 4 s after the plan
got no verdict, and one that died just before the plan was still named. It adds an entry to each swap, which changed five of six
transcripts. There was no time to run the tests on real processes with it.

**An attempt.** We recorded that note after every plan, 1.25 s after its hosts were heard again. In virtual time, with the fault at 5 s, the spare and all coordinators then died together. At 6.6, 7.5 and 9 s the spare was no longer named, so the expected failure passed. At 5.3 and 6 s it still was. That narrows the window from the next record to about 1.5 s, and cannot close it. It costs each swap a record, which changed five of the decider's transcripts, and it was not kept.
