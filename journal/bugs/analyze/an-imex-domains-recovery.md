# "Recover IMEX Domain" got sound hosts drained

**Found by.** An independent model tester (tools2-7, on 0.4.0).

**How it showed.** Every host that logged Xid 154 with that action was called broken.

**Cause.** The pattern took any action with "Recover" for a GPU's fault.

**Fix.** The line is an `unproven_gpu_error`, which is recorded and convicts nobody. NVML lists the action apart from
resets and reboots, and the tests of NVIDIA's device plugin keep such a GPU schedulable. Some other tools do call it
unhealthy.

**Test.** A row in `tests/logs/lines.tsv`. It had pinned the old meaning.

**Costs and limits.** A site that wants such hosts drained needs a pattern of its own.
