# A shrink never came if a step took over 3 s

**Found by** an independent model tester, as blame-1 and limits-6.

**How it showed.** The highest replicas were withdrawn and admitted again in every step, and each of those regroups set back a replacement that was joining.

**Cause.** A resize waits for a step after the latest regroup, and its own `Withdraw` is a regroup. The withdrawal lapsed after 3 s. Every test had shorter steps.

**Fix.** Once the ledger shows that its replicas are withdrawn, the plan needs no further step. A shrink waits for a joiner that is to stay.

**Test.** `test_a_shrink_withdraws_its_replicas_once_however_long_a_step_takes` and `test_a_shrink_starves_no_replacement` in `tests/virtual/test_planned_work.py`, seen to fail without the fix, and the case.
