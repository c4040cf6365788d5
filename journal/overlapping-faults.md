# Overlapping faults

Forty faults in five seconds filled the deciding process and the hosts' machines alike. `python -m benchmarks.overlapping_faults` has the first without the second.

| Change | Why |
|---|---|
| Changes that come together share a round of orders | Each record went to every host, and each regroup made every rank abandon the last |
| An agent that is far behind gets an amendment too, and a slow crowd is not sent its orders at each heartbeat | Past three records, each heartbeat took the usual way and got the whole view |
| A drop of replicas does not void what twins have said | Each regroup hid a hang until all had followed it |
| A regroup restarts the wait before every host is asked to report | Their reports made each later look at the rules cost five times as much |
| Neighbours share witnesses | [A dark pod](bugs/verdicts/a-dark-pod-buried-its-coordinator.md) |
| A death waits only for those that left with it | [A run of deaths](bugs/verdicts/the-first-death-waited-for-the-last.md) |
