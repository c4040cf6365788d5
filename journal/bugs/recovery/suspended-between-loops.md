# The job waited for a rank that was suspended between loops

**Found by** a [generated loop](../../generated-loops.md#five-seeds-run-again) (seed 910021; B39).

**How it showed.** The whole job stood until its time-out.

**Cause.** Between loops a rank calls itself finished, until a thread of its hears of the next. A
suspended process runs no thread, and its agent listed no finished rank as late.

**Fix.** The agent lists a suspended rank in any state. One that is suspended after the last loop sits
out too, and the job still waits for its last lines.

**Test.** `test_a_rank_that_is_suspended_between_loops_is_reported`, and
`tests/pytorch/test_between_loops.py` on real processes.
