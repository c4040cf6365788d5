# A full restart lost a patience count in silence

**Found by** an independent model tester (B9).

**How it showed.** An untracked patience count, best score or clipping limit began afresh after a full restart. The log
had only listed its name, beside those of the losses.

**Cause.** By their values, such numbers look just like statistics for the log.

**Fix.** `checks/steering.py` reads the script's source for the names that lead to a gradient, an update, a rate or the
loop's end. The record of the step after a checkpoint holds those of them that have changed. A restarted job must come
to the same ones in its own first step, or it is refused. A list of losses, a best score that is only printed and a
timer need no line.

**Options.** Refusing a new process as soon as it lacks such a number refuses sound scripts: one that sets its limit
anew after each `reduce()` lacks it too, and `test_a_restart_must_make_the_same_update_of_the_same_mean` has one.
Copying the numbers into the new process would also copy flags that mean "this process has set itself up". Neither was
built.

**Cost.** One more survey after each checkpoint, in a script that has such a number.

**Still open.** The number is lost, and not restored. A rerun and a job of one replica only log the difference. Nothing
is compared if the first step's mean is another, or if only another file uses the number
(`test_so_does_a_number_that_only_another_file_uses`, an expected failure). A replacement is checked only by its
gradient and its weights.

**B16, which this does not mend.** A joiner's *settings* do not change, and replicas of an unverified loop differ in
theirs by design, so a twin's numbers show nothing.
`test_other_settings_in_an_unverified_loop_leave_the_very_evidence_of_an_easy_batch` has two runs with the same
evidence. Comparing a joiner with the process that it replaces would need each replica's numbers in the shared state,
and would refuse any script that seeds from `job.generation` or its host. That was not built.

**Tests.** `tests/pytorch/test_steering.py`.
