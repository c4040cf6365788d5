# An earlier container's error was judged

**Found by.** An independent model tester (reports-9, reports-10, reports-11).

**How it showed.** The pods restarted within 15 s and trained on. The old exception's host was named for a later hang.

**Cause.** Two logs of one host had to be a minute apart and have dated steps. Within one file, a life that ended in
`ChildFailedError` was never over, and a second launch cut nothing.

**Fix.** `runs._keep_latest_containers` pairs a host's logs by its own clock, or by the word `previous`.
`lives._before_a_launch` ends whatever precedes torchrun's last launch, if that launch stepped or had a fault of its
own.

**Test.** `tests/analyze/test_reported.py`, and `an_earlier_launch` in `tests/analyze/test_additions.py`.

**What failed, and costs.** Cutting at every launch would lose the culprit when one pod restarts alone and only waits.
Asking for a step alone left 30 of 30 wrong when the next launch failed at start-up. Matching hosts' ends by date
first spoiled 5 of 100 incidents in files that were joined end to end, which only the benchmark showed; steps that are
dated before the end now veto that. Starts are still found in three modules: time did not allow one.
