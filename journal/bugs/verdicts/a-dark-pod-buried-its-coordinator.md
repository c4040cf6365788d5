# A dark pod's witnesses buried the coordinator

**Found by** `benchmarks/overlapping_faults.py`, with 1,024 of 16,384 hosts dark.

**How it showed.** Nearly two hundred of the hosts had no verdict after 90 s.

**Cause.** Each dark host had three witnesses of its own, so some 3,000 hosts sent reports and left the fronts' quick way. A coordinator that is behind then probed only 128 hosts at a time, and stayed behind.

**Fix.** Up to 32 neighbours share their witnesses (`observe/panels.py`). One that is behind takes turns only with relays, and probes all. The pod has one verdict, with its switch. See [overlapping faults](../../overlapping-faults.md).

**Test.** `tests/decider/test_panels.py`.
