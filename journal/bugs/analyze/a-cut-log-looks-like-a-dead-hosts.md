# A cut log looks like a dead host's

**Found by** the project's own list of limits (K56). **It is open.**

**How it shows.** A sound host whose logs were all cut just after the last step is convicted as silent.

**Why no fix is possible.** The files are byte for byte those of a job whose host lost power, which is
the commonest fault that `analyze` is for. A missing last newline does not tell them apart, since
power loss cuts lines too. A log that is cut earlier is caught by its steps, if it has any. A log that
stops while all its peers go on to time out is therefore taken as evidence, on purpose.

**Test.** `test_a_log_that_was_cut_at_the_last_step` in `tests/analyze/test_open.py`, expected to fail.
