# A checkpoint was passed over because its writer had only just fallen silent

**Found by** reading, as the rest of K17. We then showed it on real processes.

**How it showed.** A writer's agent was suspended just as step 40 became complete, and a GPU elsewhere died. The plan loaded nothing.

**Cause.** [Other hosts look in the folder](a-writer-that-never-returned.md) only once a writer is missed, and the plan came first.

**Fix.** A full restart of an elastic job waits until each writer has been heard since the verdict, or has been silent for long enough that the
looks are over. We had rejected a wait because a mount can hang. This one is bounded by the silence, and waits for no answer.

Waiting only for writers whose heartbeat is late would cost ordinary restarts nothing, but would leave a window of one heartbeat.

**Test.** `test_a_checkpoint_from_before_the_plan_is_loaded_though_its_writers_never_return` in `tests/decider/test_writers.py`, which was an
expected failure. `tests/bugs/core/writer_lost_as_it_saves.py` fails without the fix. Our first script killed a rank instead, and passed without it.

**Cost.** Such a plan has a record of its own. It follows its verdict by up to two heartbeats, or 6.5 if a writer has just fallen silent.
A heartbeat takes at most 0.5 s in a small job.

**What stays.** A look that takes longer than about three heartbeats comes too late. An operator's `restart` or `evict` waits for none.
