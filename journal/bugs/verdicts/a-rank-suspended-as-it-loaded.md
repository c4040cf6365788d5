# A rank that was suspended as it loaded was not named

**Found by** an independent model tester (record-9), with random faults.

**How it showed.** After a full restart, a rank got SIGSTOP before its first step. Its replica sat out for just that reason, and stayed out for five minutes. No host was named.

**Cause.** A rank that loads was judged only against others that load, since they may share slow storage. That came before the rule for suspended ranks.

**Fix.** From rules 10, any rank that runs is a control for a suspended one, also while that loads. Suspended ranks on two hosts still name nobody. The script now has its name after 18 s, with a time-out of 15 s.

**Test.** `test_nor_does_one_that_is_suspended_as_it_loads` in `tests/attribution/test_rules.py`, which also holds rules 9 to their old answer.
