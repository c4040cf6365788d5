# `start --fresh` resumed an unchanged script

**Found by** an independent model tester, as tools2-5.

**How it showed.** The command said that the checkpoint of step 30 would be left unused. The script loaded it.

**Cause.** Only an elastic rank reads that flag, and it was accepted for any job.

**Fix.** It is refused for an unchanged script, as `rollback` is, since only the script can choose what it loads.

**Test.** `test_an_unchanged_script_is_refused_a_fresh_start` in `tests/decider/test_between_jobs.py`.
