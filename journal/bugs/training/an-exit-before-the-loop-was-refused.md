# An exit on purpose before the loop was refused

**Found by** the project's own review.

**How it showed.** `sys.exit(0)` after `join`, as for `--help`, failed the job with "never job.steps()".

**Cause.** Any end with no checkpoint and no loop was taken for a script that trains by itself.

**Fix.** An explicit exit with status 0 is refused only if an optimizer has stepped.

**Tests.** `test_a_script_that_exits_on_purpose_before_its_loop_is_not_refused`.
