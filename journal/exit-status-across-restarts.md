# Knowing how a rank ended, after the agent's restart

Only a parent learns a process's exit status. At first a restarted agent judged an adopted rank by
its last position and its log, and took a silent exit for a kill. The simulators never showed the
flaw. The outside audit did, with real PyTorch ranks: restart an agent, stop the job, and a rank
that had checkpointed and exited 0 was blamed. A rolling upgrade would have struck every host.

| Option | Outcome |
|---|---|
| Have the library publish `finished` before it exits | Rejected. It says nothing of SIGTERM, of a failure during shutdown, or of a program that does not use the library |
| Take a silent exit for a clean one | Rejected. A rank killed by SIGKILL is silent too |
| Wrap each rank in `sh` | Rejected. A shell gives the same status for exit 137 and for SIGKILL |
| One waiter for the host | Rejected. It must start ranks on request, so it is a second daemon, with a protocol and upgrades of its own |
| One waiter for each rank | Chosen. It is a bare interpreter asleep in `waitid`; its memory is in [the agent's costs](../docs/performance.md#on-each-host) |

The waiter does not start the rank. The agent's child forks between its own fork and exec; one
half becomes the rank and the other the waiter. So the rank's start waits for no interpreter, the
agent has its pid at once, and a command that cannot run is still an error with a cause.

## The rules in 0.4.0

The [manual](../docs/hosts.md) gives what a user needs. These are the details that it leaves out.

A rank's parent is a small process that outlives the agent and records the exit status. If that is killed too, the status may be lost. The rank then counts as crashed only if it is elastic, was seen in the midst of training, printed an error, or was killed by the kernel. Otherwise nobody is named.

An uncaught exception counts within 4 s, however long threads or exit handlers keep its process alive. A swap of its replica then ends that process. A plan for the whole job waits for the exit: an unchanged script's until a peer exits or the time-out passes, and an elastic job's for the stall limit. If a wrapper started an unchanged script, a slow exit is named as a hang.
