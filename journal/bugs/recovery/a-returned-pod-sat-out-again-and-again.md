# A pod that had returned sat out again and again

**Found by.** A run of `largest-outages.toml` on real machines, with 131,072 ranks.

**How it showed.** 1,024 hosts were dark for 35 s. For 150 s after that, their replicas were admitted and then dropped as "gone
silent on both networks", 16 times in all, and steps took 15 s in place of 10. Two coordinators proposed every one of those
drops, and their machines were 95% busy.

**Cause.** Records pass the heartbeats that a coordinator has yet to read. So one that was far behind knew that its peers had
admitted a replica, while its latest word of those hosts and their witnesses was from the outage. It held the one against the
other. A port that had been down, a dead path, and a stopped or suspended rank did the same. Sit-outs were also the one record
that a coordinator could base on a silence which it alone had met, though a peer had said that it heard more.

The run kept no measure of how far those two had read, so this cause is inferred. In virtual time, two of five that read late
from just before a rack's return drop it twice more, and two that never hear it again do not.

**Fix.** A cause counts against an admitted replica only once the coordinator has read to the admission, or if it is the host's
own word from after that. Where a host was still unheard at the admission, its witnesses get one probe time-out more. A process
that has ended always counts. The silence of a host that a peer hears is left to that peer.

**Tests.** `tests/recovery/test_stale_views.py`.

**What failed.**

- We first thought that the hosts had never reconnected to those two. The simulator's outage drops messages and leaves the
  connections up. A crowd [could be slow to reconnect](../agent/a-busy-front-let-in-one-host-a-turn.md), but that is another bug.
- Asking for a majority's word before each such sit-out was not built. Peers tell of a silence later than probes find a death,
  and only when their rules run, so every dead host would have cost more.

**Cost.** None for a host that dies after its admission, since its silence cannot be read any sooner. A host that was unheard at
its admission, and is dead, stays for up to 1 s at usual timings. A coordinator that is behind drops no replica for a cut until
it has read to that replica's admission.
