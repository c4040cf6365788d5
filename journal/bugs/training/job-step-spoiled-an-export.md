# `job.step` spoiled an export

**Found by** an independent model tester (clients-t16).

**How it showed.** After a restart, `torch.load` refused each file that held `job.step`, with "Unsupported global: int".

**Cause.** It was a subclass of `int`, which notes what is added to it, and pickles as a call of `int`.

**Fix.** A script whose running total is known for certain needs no such note, and gets a plain `int`.

**Left.** Totals that are added up otherwise still need it, and so does a rerun before its first loop. `int(job.step)` loads.

**Tests.** `test_the_step_can_be_exported_after_a_restart_of_a_running_total`, and an expected failure after it.
