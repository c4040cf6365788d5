# `FIRSTFAULT_TOKEN` made `run` kill its own job

**Found by.** An independent model tester, launch-13.

**How it showed.** The job ended at once, with "send a valid token".

**Cause.** The site's token was sent to the run's own coordinator.

**Fix.** A run with no `--config` uses only its own token.

**Test.** `tests/run/test_own_failures.py`.
