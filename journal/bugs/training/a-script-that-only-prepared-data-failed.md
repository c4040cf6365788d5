# A script that only prepared data failed

**Found by** a model that tested [the fix of early barriers](a-barrier-before-the-trainer-waited-for-nobody.md), and wrote none of it. No release had it.

**How it showed.** A script prepared its data in `main_process_first`, and exited with status 0 before it made a
`Trainer`. The job got a full restart, where it had finished before that fix. At first this was put down to
[a lost release](an-early-barriers-release-was-lost.md), but it stayed once that was mended.

**Cause.** An agent takes status 0 from an elastic rank only if it has said that it is finished, or has never published a
position. A barrier publishes its wait.

**Fix.** A rank of the job's first start that has passed such a barrier says that it is finished as it exits, unless it
has joined or raised. Any other status is still a failure.

**Test.** `test_a_script_that_only_prepares_its_data_has_finished`. On real processes, that job finishes again.
