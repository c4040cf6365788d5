# After a quiet day and a restart of the coordinators, a hung host was never named

**Found by** an independent model tester, as quorum2-1.

**How it showed.** With 132 hosts whose last reports had expired, the coordinators were restarted one by one. A GPU then hung, and had no name in 100 s.

**Cause.** A host counts only while the report that its heartbeat names is at the coordinator. A calm host makes no new one, and a large job's hosts report a stall only when
asked. Only hosts that count were asked. So nothing ended the wait for a report that no store had.

**Fix.** A coordinator that still lacks the report in a host's first heartbeat after three settle times, and is not behind, asks for a new one. It asks 512 hosts at a look, and each at most twice in a stall limit.

**A wrong first form** asked any host with no report here. Where reports were only 30 s late, each new one began that wait again, and a hang went unnamed. `tests/virtual/test_large_jobs.py` caught it.

**Cost.** One report from each such host after a start.

**Test.** `tests/decider/test_expired_reports.py`.
