# A hang was named late if its agent stalled meanwhile

**Found by.** The developers, while tracing late verdicts with starved agents (K59).

**How it showed.** On real processes a rank hung, and 10 s later its agent alone was stopped for 30 s. A verdict that
named nobody came at 49 s, and the host was named at 75 s.

**Cause.** An agent left each of its own pauses out of its ranks' stillness, in case the whole machine had stood still.
Its sentry knew that it had not.

**Fix.** Time for which the sentry ran counts, if the rank had been still for 5 s before. The same script now names the
host at 49 s.

**Test.** The last test of `tests/agent/test_profilers.py`; `tests/bugs/rules/hang_and_stalled_agent.py`.

**What else was tried, and costs.** A stillness that begins during the agent's stall, or just before, still counts from
its waking. Otherwise it would be overdue before anyone had read what the rank waits for, and beside twins whose pauses
their agents had missed.

**What the fix broke.** A rank that began to wait for a file during the pause was overdue as its agent woke, with a reading
from before, and its sound host was named. An independent model tester found it (core-p3). A reading now lapses if nobody has
asked for 3 s, and the rules wait for the next (`test_a_reading_from_before_the_agents_pause_is_not_used`). Such a pause also
restarts the 40 s that show a rank to be dormant.
