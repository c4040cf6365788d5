# A paused `run` command took its coordinator for lost

**Found by.** A run of the tests under random stops.

**How it showed.** An idle node gave up on a sound coordinator as soon as it woke.

**Cause.** Its patience ran from the last answer, and so included its own pause.

**Fix.** It runs from the first read that failed.

**Test.** `tests/run/test_session.py`.
