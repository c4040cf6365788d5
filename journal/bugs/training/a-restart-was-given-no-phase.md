# A restart was given no phase, and lost the last one's lines

**Found by** an independent model tester (clients-t14).

**How it showed.** The phases came from a generator that ran `while job.step < budget`. After a restart from the last loop's end, the export
lacked the last evaluation.

**Cause.** Only a phase that had opened was checked for [lost lines](a-guard-skipped-a-phases-last-lines.md).

**Fix.** Phases that end before the job's own are checked as if that had been left at its top.

**Options.** A rerun with a shorter list, as with `--epochs 0`, may mean it. So a rerun is checked only if a generator gives it no item at
all.

**Tests.** `test_a_restart_that_is_given_no_phase_loses_no_line`.
