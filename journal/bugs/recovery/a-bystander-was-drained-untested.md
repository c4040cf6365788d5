# An ambiguous verdict drained a sound suspect, though the other proved broken

**Found by** an independent model tester, as blame-6. K34 has the same cause.

**How it showed.** h2 had rebooted once that week. Its rank then died of h3's GPU. It was quarantined with the plan, and drained, and h3
then failed its diagnosis.

**Cause.** The rule that another suspect's failure explains a verdict was applied only to the earlier of the two, since the later one was
judged before any test.

**Fix.** `recovery/repeats.py` decides after the tests. An ambiguous verdict counts only once every other suspect is back in service. A
quarantine that rests on one never drains its host, until that host fails a test or logs a fatal record.

**Test.** `test_an_ambiguous_second_origin_waits_for_the_other_suspects_tests` in `tests/pool/test_offences.py`, seen to fail without the
fix, and the case.

**Still open.** If every suspect passes, the one host that two verdicts share is kept out until a release, though it may be sound. A broken
host that hides its fault leaves exactly the same ledger, and counting no ambiguous verdict would let it stop the job for ever. An expected
failure in the same file shows it.

We tried deleting the rule. The expected failure then passed. But a host that hid its fault, and was one of two suspects each time, still had its
place after 20 verdicts. With the rule it is out after two, so the rule stays.
