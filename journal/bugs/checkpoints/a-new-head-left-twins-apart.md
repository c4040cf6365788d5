# `start_from` with a new, unseeded head failed the job

**Found by** an independent model tester (saves-8).

**How it showed.** The job failed at step 0, and blamed a host or the script's updates.

**Cause.** Any `start_from` counted as a state that all twins held alike.

**Fix.** At step 0 they take the lowest replica's, as they do with no folder.

**Tests.** `test_another_scripts_first_lines_stand_and_its_new_head_needs_no_seed`.
