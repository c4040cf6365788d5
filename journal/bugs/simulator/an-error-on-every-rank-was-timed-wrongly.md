# `bench time` had an error on every rank named after 100 s, and mended before it began

**Found by** the developer, in `whole-job.toml` on real machines.

**How it showed.** The table said "Named 100.04, Back -13.74". The verdict had come 0.3 s after the error.

**Cause.** The fault's targets are all hosts, so the next verdict on any host counted, and not its own, which names nobody. A full restart
repeats step numbers, and each host's first time was kept. And times ran from the injection, though ranks raise only at their next step.

**Fix.** A job-wide cause is timed from the first rank that it strikes, until a verdict that names nobody. A host's time belongs to the nearest step of its number.

**Test.** `tests/bench/test_time.py::test_an_error_on_every_rank_is_timed_from_the_error_and_through_repeated_steps`.

**Elsewhere.** The headline of a later run had a pod's verdict 106 s after its fault, and it had taken 7. The pod returned too soon to count as a cause, so the verdict was
timed from the fault before. `tests/harness/test_lost_time.py::test_a_verdict_on_a_fault_that_passes_is_timed_from_that_fault` shows it.
