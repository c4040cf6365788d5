# A hang that had been named got no plan

**Found by.** A run of `largest-outages.toml` on real machines, with 131,072 ranks.

**How it showed.** A rank hung at 180 s, and was named at 201 s. At 255 s it was held as "it may have resumed". It had no plan by
333 s, though 180 spares were free, and the manual promises one after 50 s.

**Cause.** An early verdict got its plan only when the rules found the hang again. That takes the root's report and a twin's, both
current and of the latest regroup. Reports were tens of seconds late, and [regroups came every few seconds](a-returned-pod-sat-out-again-and-again.md).
In virtual time, reports that are 12 s late are enough, where no host relays them. So are a pass of 10 s and a regroup every 20 s.

**Fix.** The verdict has shown that a twin got past the point. So if the rules cannot time the root, the hang stands once the host's
heartbeats show that the rank has not moved since, for the whole stall limit, and its replica is still out. Where the rules do see
the root, they decide as before. The plan follows the record that the root has lasted, which needs a
coordinator to have read 54 s past the verdict. In virtual time it came 65 s after the hang with late reports, and up to 82 s
after it where coordinators were behind. It had not come in 147 s.

**Tests.** `tests/virtual/test_unmoved.py`.

**What failed.** Late reports alone did not show it in a small job, since other hosts relay them there.

**Cost.** A rank that was shown busy, and began to wait for a file without moving, is replaced at the stall limit if no report
gets through to say so. It would have had the job's time-out.
