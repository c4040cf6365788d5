# A hang in the first stage of the only pipeline was named only at the time-out

**Found by.** The fuzzer (K60).

**How it showed.** It took 606 s.

**Cause.** Such a rank may be waiting for data, and nothing else in the job shows that data has come. That excuse was
from before agents asked the kernel what a rank waits for.

**Fix.** If the kernel shows no wait for a file, a key or a loader, the host is named as the origin at the deadline.
Only the plan waits for the time-out.

**Test.** `first-stage-of-a-lone-pipeline-hangs.toml`, now named after 53 s.

**What else was tried, and costs.** The first try changed nothing, since nobody asked for a fresh report once the
verdict with no host was out. A first stage that reads a socket for 45 s is now named, as one with twins already was.
