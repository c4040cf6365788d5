# A counter that only a dead branch used was refused at a restart

**Found by** the full test suite, in `test_a_sound_script_passes`, after [the check of numbers that steer](a-lost-patience-count-was-silent.md) had been added.

**Cause.** That check reads the source. It found `updates` on the way to a rate, under an `if` on the command line that this run never takes. Early stopping behind a flag is as ordinary.

**Fix.** A branch is left out if its test has no call, and reads only plain values, parsed arguments, a dataclass, `sys` or `os`, none of which a loop binds.

**Left.** A setting in a dict, or in another class, does not rule its branch out. The script then needs `ignore=`, which the refusal says.

**Tests.** That one, and `tests/pytorch/test_steering.py::test_a_branch_that_the_settings_rule_out_steers_nothing`.
