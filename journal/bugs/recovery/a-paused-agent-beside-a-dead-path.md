# A sound replica sat out for a path that had died elsewhere

**Found by.** An independent model tester (record-4).

**How it showed.** h1's agent was paused as the path between h2 and h3 died, and h1's replica sat out as silent.

**Cause.** If all others waited and no cause was known yet, any unheard host was taken for it. Probes found the path 2 s
later.

**Fix.** A host whose kernel answers explains a wait only once that wait and its silence have lasted two settle times,
and no probe is in doubt. A surer cause comes first.

**Test.** `tests/virtual/test_stalled_agents.py`.

**What else was tried, and costs.** A replica whose every process is suspended sits out after 4 s, where it took about
2.
