# Survivors held steps, and the job went back past them

**Found by** an independent model tester (growth-1), and by reading every way to a full restart after that.

**How it showed.** Two replicas were both needed. The writer died in the save of a `stop`. The ledger said "replica 1 holds step 50, and is
saving it", the job restarted from step 0, stopped at step 1, and `stop` exited 0.

**Cause.** The save before a restart had been added for one case at a time, at both of its ends. The coordinator asked a member only for
`below_min_replicas`, and a rank answered only while it offered a gradient.

| Where steps were lost | Now |
|---|---|
| The survivor waits at a loop's end: a stop, the last save, an epoch's end | It saves there too. Not in the wait after the script's last lines, which may have changed the state |
| The restart is for `no_root`, or any other reason | Every full restart of a verdict asks a member, if one is held up only by its twins |
| An ambiguous verdict names every replica, as the two ends of a dead path | If no other is left, one of those saves. Not after a fatal record or wrong numbers |
| The replica that was asked is suspended, falls silent or fails in its save | Another is asked, if one is free of all that. An independent model tester found the first two after the rest were fixed |
| A rank asked for the restart | So does that. No verdict holds the request open, so the record says `for_script` |
| The highest replica was asked, though it was the one that waited for a file | Those that wait only across replicas are asked first |
| A stop gave the save only as long as the unsaved steps had taken, and none for under a second of them | A stop repeats no work, so it waits for the time-out, and up to 10 minutes while the save goes on |
| The passes change weights | Those are copied at each top, and the copies are saved |

On real processes, with the writer killed 2 s into an 8 s save:

| | Trained | Saved |
|---|---|---|
| Before | 50 | 1 |
| Killed | 52 | 52 |
| With an Xid | 51 | 51 |
| With its power cut | 52 | 52 |

**Asking every member for `no_root`** was the first draft, and is one line. But when all ranks wait on dead storage nobody can answer, and
the restart would wait a second time-out. So a member is asked then only if no rank of it is late in its own code or inside its replica.

**The copies of weights** cost their memory again, and one copy on the device in each step, only in jobs of several replicas whose passes change
weights. A snapshot for a twin already needed as much. The save writes the copy over the weight and puts the other value back, from host
memory, so that sharded weights and views stay what they are. In the one attempt in which passes first change a weight, no copy exists
yet, and the replica declines as before. It has not run on a GPU.

**A stop that saved less** now says so in its `End` record, from which `stop`, `run` and the batch script all fail. Comparing the
status's step with its checkpoint would miss the case that was found, since a restart sets both back. So the state keeps the furthest step
of any entry since the `Stop`. We kept the reason `stopped`: `failed` would page somebody for a job that they have just ended.

**A joiner that nobody hears** may have copied the whole state just before its last twin died. The plan took it for one that had not. The
evidence is the same only until its agent is back, so the plan now waits for that, for as long as the restart would cost and at most
`policy.join_timeout_s`. "Not heard" had to mean "not since the verdict": the first draft took a heartbeat from before the copy for an answer.

**A late verdict after a stop** had been seen once: a host was cut off 0.2 s after the `stop`, another's agent was paused, and it was named after
81 s. In three such runs it was named after 3, 4 and 5 s, by the early verdicts. But two of them, whose pause outlasted a 30 s time-out, saved
1 step of 20, and said so: the survivor's ranks never heard the request. A stop's time-out now runs from when the saver's agents have heard it.

**Evicted replicas are still not asked.** We tried that for a job of one replica. But an operator may evict a host because it is stuck or
distrusted, and `evict` says beforehand to which checkpoint the job would go back.

**Under a pause**, `stop` [used to wait for `resume`](two-more-stops-that-did-not-end.md), and the first fix of that ended ranks that could still have
saved. This one ends nothing until the last step is saved and no rank is in its script's own lines. It asks for the save only once no
vote can pass: a member's process is dead and cannot sit out, or nothing has moved for the time-out.

**Tests.** `tests/pytorch/test_saves.py` on real processes, `tests/rank/test_rescue.py`, and those from `test_and_though_a_spare_is_free` on in
`tests/decider/test_between_jobs.py`. `tests/decider/test_rollbacks.py` has the restarts for no root and for a script, and `test_joiners.py` beside it the joiner.
