# An incident was over while one of its hosts was dead

**Found by.** An independent model tester (limits-4).

**How it showed.** Two hosts died 2 s apart, with one spare. The webhook said that their incident was over,
and the second host got another verdict and page.

**Cause.** The plan answered the root that reached the limit first, and the incident followed only that plan's
replicas.

**Fix.** An incident follows the replicas of all its roots. If spares suffice, a plan waits up to 4 s for the verdict's other
roots to reach the limit.

**Test.** `tests/virtual/test_lasting_roots.py`, the shared plan and the root that is out.

**Cost, and what is left.** The first host's plan comes up to 4 s later. An incident still has one plan, so a
root that is later than that is named again. A plan for each root would have changed every reader of
incidents, and was not tried.

**What failed.** Waiting whatever the spares. With one spare for two hosts, their joint plan then waited for the
job's time-out, where the first had been replaced at 50 s. So with too few spares the second is still paged twice.
