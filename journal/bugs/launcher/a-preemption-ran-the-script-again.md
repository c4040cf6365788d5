# A preemption ran an unchanged script again, over its checkpoint

**Found by** an independent model tester, as site-2.

**How it showed.** Under `train.sbatch` with `restarts=0`, Slurm preempted the job by requeue. The script began again, and its checkpoint went from step 201 to 2.

**Cause.** The script's mark was removed at any orderly end, so as to keep "the promised restart after preemption". The manual promises that only to an elastic job. A test pinned it.

**Fix.** Only the job's own end removes the mark. A run that Slurm ends leaves it, and a requeued run that finds it gives up unless restarts are allowed.

**Cost.** A cancelled job leaves an empty `job-N.running` beside its `job-N.toml`. A script that does resume must set `restarts` to outlast a preemption.

**Test.** `tests/operator/test_slurm.py::test_a_script_runs_again_after_a_reboot_or_a_preemption_only_if_it_may`.
