# A host's clock that was set

**Found by** the developers, by reading. **It is open.**

**How it shows.** `why` gives an error to an incident that it came before, or leaves one unexplained, if the host's clock was set between the error and
the verdict. No verdict or plan depends on it.

**Why the reader cannot mend it.** An event has the host's wall time, and a verdict has that clock's distance at one moment. An error from 50 s
before the fault, on a clock that was then set back a minute, is stored exactly as one from 10 s after it. Its `slot` shows only that the agent had
yet to hear of the verdict, which also holds for an agent that is cut off. Its hybrid stamp is the wall time.

**What it would take.** Each event would say how far the clock has been set since the boot, which the agent must remember across its own restarts.
That changes every stored event, and was not built.

**Test.** `test_an_error_from_before_its_hosts_clock_was_set_back_is_not_the_faults` in `tests/operator/test_screens.py`, expected to fail.
