# `run` killed a healthy job when its folder was removed

**Found by.** An independent model tester, launch-3.

**How it showed.** A script cleared the folder that held `--log-dir`, and every rank was ended within a second.

**Cause.** Any error of the launcher left through the code that ends the ranks. Three errors of an agent did so on purpose.

**Fix.** An agent is started again for as long as a rank runs, and between agents the launcher watches the ranks itself. If
the folder has gone, their exit statuses decide, as under torchrun. We thought of putting the folder back, but its ledger is
lost, and agents leave the job of an old ledger.

**Test.** `tests/run/test_own_failures.py`.

**Costs and limits.** Such a job has no verdicts or restarts from then on, and says so.
