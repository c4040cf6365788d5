# `status` called a stepping job quiet just after a rejoin

**Found by.** The audit, in 2 of 12 short runs on two cores.

**How it showed.** Its `status` check failed.

**Cause.** Stillness was measured up to the latest heartbeat, though a joiner's says nothing of the others' moves.

**Fix.** It is measured up to the latest heartbeat of a host that trains.

**Test.** `tests/decider/test_quiet.py`.
