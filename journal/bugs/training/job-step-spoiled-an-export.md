# `job.step` spoiled an export

**Found by** an independent model tester (clients-t16).

**How it showed.** After a restart, `torch.load` refused each file that held `job.step`, with "Unsupported global: int".

**Cause.** It was a subclass of `int`, which notes what is added to it, and pickles as a call of `int`.

**What failed.** We gave a plain `int` to a script whose running total is known for certain, and its exports loaded. An independent model
tester then had a last phase in a helper call `job.steps(job.step + n)`, which was refused after a restart (torch-u6). So that is undone.
Nothing that a weights-only load allows builds an `int`, as far as we read. `int(job.step)` loads, and so does the file with
`weights_only=False`.

**Test.** `test_the_step_can_be_exported_after_a_restart_of_a_running_total`, an expected failure.
