# Every plain full restart called for attention

**Found by.** The project's own runs of `run`.

**How it showed.** `run` and `status` said "Incident 1 has no plan: node0 may have just saved a checkpoint" for a second, and called for spares while
a suspect's tests ran. The plan's line then gave a bare `closure_is_whole_job`.

**Cause.** `status` took any held verdict on a dead process to need an operator. That dates from when no such verdict waited for anything else.
It now also waits for a writer, a save or an exit.

**Fix.** A running coordinator says so only if it is blocked, paused or observing. A data directory has no such view, and still goes by the verdict.
The alarm waits for a suspect's first tests, and a note names them. Later tries do not put it off, since they have no end.
A plan's line gives its escalation in words, except in `history`'s rows that have just given the reason.

**A wrong first try** held the alarm back during any suspect's tests. An independent model tester (tools-u4) showed that it then said nothing of a second,
broken host, though no pass could restart the job. Now every place that lacks a sound host must be a suspect's.

**Cost.** With no spare, the `no_plan` webhook comes only after those tests. `FirstfaultJobStalled` still pages after 15 minutes.

**Test.** `tests/operator/test_attention.py`. Four of its six were seen to fail without the fix, and two hold the calls that must stay.
