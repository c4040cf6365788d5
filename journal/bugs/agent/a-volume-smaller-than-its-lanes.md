# The Kubernetes volume was smaller than its lanes

**Found by.** A model that checked [what a year adds](../ledger/what-a-year-adds.md) against the shipped files. It was not run under Kubernetes.

**Cause.** The manifest asked for 120 GiB. The default lanes take up to 137.5 GiB with their headroom, and a year's ledger about 5 GB. All coordinators
fill alike, and one with a full disk casts no vote.

**Fix.** It asks for 160 GiB. No shipped file has a liveness probe or a start-up limit that a long replay could run into.

**Test.** `tests/kube/test_chart.py` checks the same of the chart.
