# A second reading of `analyze`'s changed keys and tests

The reader was a model that wrote none of [the change](errors-at-second-hand.md). The decision was that a log which just
stops gives a first lead and no name, and that any further evidence still names its host.

| What changed | As strict? |
|---|---|
| Six keys with `first_lead`: `torch-216-dead-host`, `another-jobs-pod-was-evicted`, `eviction-before-the-job-began`, and their controls | Yes. In each, one log just stops and nothing else speaks of its host. Each now accepts one answer, where it took two or three |
| The script that reads those keys, `tests/bugs/reports/incidents.py` | It was not: a `first_lead` skipped the check of `never_clear`. It no longer does |
| "`ambiguous` with one host" became "that first lead, and no name", in ten files of `tests/analyze` | Yes. Each pins the outcome and the host |
| `named` in `test_logs.py` | It was not: it compared only the first lead with the culprits, where it had compared every candidate. It now compares every host that would have been one. Comparing every lead was wrong, since a host with a silent rank is rightly a later one |
| A lost dump's rank, in `test_dumps.py` and `test_innocents.py` | Yes, and one now pins the rank too |
| A missing log or dump is only a lead | Right where nothing else speaks of the host, since a missing log shows less than one that stops. It went too far where a peer or a roll call does, and [that is mended](bugs/analyze/a-host-that-was-said-to-be-gone.md) |
| The IMEX row of `tests/logs/lines.tsv` | Yes. It pins the new kind exactly. NVIDIA's sources were not read again |
| `kubectl-timestamps-hide-an-exception` is attributed | Its key is unchanged, and accepts that. The rule behind it named a victim in another incident, and [is now narrower](bugs/analyze/one-rank-spoke-for-a-late-host.md) |

`unless_alone` in `_Doubts.weigh` still has no test of its own. It can only take a name away.

## Names that 0.4.0 gave and that are now leads

These came of new incidents. In each, a victim could have left the same lines, and the culprit is the first lead.

- A failed assertion or a failed launch on a GPU, after a long pause, if other hosts are not seen to have waited by then.
- A failed launch on a host that logs no steps, below any line that tells of a time-out.
- An error within a collective's own checks of its arguments, or on a line that calls any `.wait()`.
- An error that quotes another host's name, or a failed call to an address that is not its own host's.
- An error that the same rank follows with a line about a time-out.
