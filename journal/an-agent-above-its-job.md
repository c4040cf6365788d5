# An agent above its job

The job shared a user and a scheduling class with its agent. So a script could copy the host's key, and load could make its host look frozen.

## Another user

| Option | Result |
|---|---|
| One user, and a group for the keys that ranks drop | Not built. A script could still put a link to the key in place of its log, or rewrite the agent's spool |
| A run folder that the ranks' user can write | Not built. An agent that is root would follow that user's links |
| The agent makes every file, and the user can make no name beside them | Chosen |
| A second certificate for each host, from `init` | Not built. Every site would have thousands of new files to give out and to rotate |
| An authority for ranks, derived from the probe key | Chosen. Agents already share that key, and its three steps of rotation carry over. The ranks' own code did not change |

The price is that one host's root can pass for another host's ranks, as it already could for its probes. All agents of a job must agree on `--user`.

uvloop's children failed with EPERM after a `preexec_fn` that changed their user. Health checks and diagnoses therefore start through a small wrapper.

`firstfault run` has no second user, and neither has a Slurm job.

## A stand-in that load cannot starve

The review proposed that the sentry answer probes itself. That needs the cipher, the boards and the reporter in a process that imports nothing, which is a second stand-in. We gave the sentry the lowest real-time priority, which the stand-in inherits, and locked the sentry's pages. The agent keeps its own priority, since a flood of lines would otherwise take a core from the job.

| Loading the stand-in on one core beside 16 busy processes, two runs each | Time |
|---|---|
| Ordinary priority | 11.3 and 12.5 s |
| Real-time priority | 0.62 and 0.62 s |

The stand-in still loads from disk, so a host that is out of memory can silence it. A container's CPU quota can too.

Without that priority, a sleeping agent and a frozen host leave the same evidence, and it matters only for ranks that have yet to train, since those wait for their agent. The verdict then names nobody, and the replica moves. Heartbeats say which kind of host it is, so a privileged one that freezes is still named. Our first try restarted the replica in place three times in 10 s when there was no spare. It is now parked until the agent is heard.

Of eight runs of the fuzzer with sleeps of up to three stall limits, which an earlier attempt had picked as hard, none names a sound host. In six, the checker still counts a sit-out or a restart against the product, since it is not told of the sleeps. We traced one, in which the sleeping agent's rank had really kept its replica from starting.
