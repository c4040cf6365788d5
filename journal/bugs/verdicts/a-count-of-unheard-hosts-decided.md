# With over 32 hosts unheard, faults were named late or never

**Found by.** An independent model tester (limits-1, 2, 3, 5 and 7, and crowd-6).

**How it showed.** A dead or hung host among 33 that had lost the management network was never named. A switch
over 48 hosts was named after 28 s, and one over 144 after 54 s, in several verdicts.

**Cause.** Past 32, probes waited for 25 s of a silence that one answered probe set to 0 for good. And only
the 128 longest silent were probed, while the early rule waits for all.

**Fix.** Past 32, a host is probed once a majority has missed it for five heartbeats, whatever probes have
found. All are probed while they are at most half of the hosts and the coordinator keeps up. Otherwise lots of
128 take turns, as do replacements and returning hosts.

**Test.** `tests/virtual/test_many_unheard.py`, with both counts lowered to two.

**Cost, and what is left.** Three probes for each unheard host, from 2.5 s on in place of 25 s. That load has
not been measured at full size. The counts in `cuts.py`, `controls.py` and `rootless.py`, and `FEW_HOSTS`, are
as they were.

**What failed.** Asking for relays whenever hosts are unheard. With 200 of 204 hosts 30 s behind, each relay made
a report that joined the backlog, and a hang had no verdict in 60 s (`tests/virtual/test_large_jobs.py`). So when
most hosts are unheard, those that answer are only probed. A hang on one of those is still not named.

**On real processes.** limits-1 failed once at a load of 80 on eight cores, in which the job took three steps, and then passed with a plan 80 s after the death. That load is the
likely cause, and was not proved to be. With about four cores to itself it named the host in 3.4 s and planned after 50.3 s. limits-2, 3, 5 and 7 and crowd-6 then passed too, once each.
