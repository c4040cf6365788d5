# A full restart parks a replica whose agent is down (open)

**Found by** the fuzzer, as K72.

**How it shows.** Shared storage stalls the job to its time-out while one host's agent is dead, and there is no spare. The full restart
parks that host's replica until the agent is back. The stall had just ended, so waiting would have trained more.

**Cause.** Only an agent starts ranks.

**What was tried.** We held a restart with no root for as long as it would park a replica. These are the steps trained in 130 s of
`tests/recovery/parked-for-a-dead-agent.toml`, whose agent is back after 66 s:

| The stall ends | Restart at the time-out | Hold it |
|---|---|---|
| By itself, at the time-out | 350 | 499 |
| Only with a restart | 350 | 172 |

The two runs are the same up to the decision. The hold can stop every replica for as long as one agent is away, where the restart
stops one, so it was not kept. A stand-in that started ranks would need orders, a key and a disk, and so would be a second agent.
Until then, whatever runs the agent must start it again.

**Test.** `tests/recovery/test_dead_agents.py`, an expected failure.
