# `--role` did not number ranks as torchrun does

**Found by.** An independent model tester, launch-15.

**How it showed.** Two nodes with different roles got `ROLE_RANK` 0 to 3 of 4.

**Cause.** The variables were copies of `RANK` and `WORLD_SIZE`.

**Fix.** Node 0 tells each node which others have its role, before any rank starts.

**Test.** `tests/run/test_one_outcome.py`.

**Costs and limits.** With `--config` the commands do not meet, and all hosts count as one role.
