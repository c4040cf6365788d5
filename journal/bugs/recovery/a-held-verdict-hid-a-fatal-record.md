# A held verdict on a link hid its host's fatal record

**Found by** an independent model tester, as pool-m3.

**How it showed.** With no spare, a host was being tested for an NVLink error when a monitor posted Xid 79 for it. It passed, and the job
restarted on it.

**Cause.** A held verdict on a device stands for every record of its host, so the graver one got none. That had been harmless only because
the job stayed held, until [such a host came to be tested](an-origin-with-no-spare-was-never-tested.md).

**Fix.** Such a record is recorded as those are that get no verdict, which quarantines its host.

**Test.** `test_a_fatal_record_during_those_tests_is_not_hidden_by_the_held_verdict` in `tests/pool/test_owed.py`, seen to fail without the
fix, and the case.
