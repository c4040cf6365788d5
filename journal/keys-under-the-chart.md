# A host's key under the Helm chart

The chart ran each agent and its ranks as user 1000, so that every pod met the `restricted` Pod Security Standard. A script could then
read its host's key, which the raw manifests that the chart replaced had just begun to prevent, with `--user`.

| Option | Result |
|---|---|
| Ranks in a container of their own | It would stay `restricted`. Not built: the agent would need a launcher across containers, and could see no rank's stack |
| The key only in the agent's memory | Not built. One user may read its own processes' memory, and the stand-in and a change of authority read files |
| Root with `SYS_PTRACE`, as under systemd | No code would change, but `baseline` forbids that capability |
| **Root with seven of `baseline`'s capabilities, and ranks as the pod's user** | Chosen, as `job.protectKeys`. A `restricted` namespace is refused at install, since Kubernetes would take the Job and then start no pod |

Passing `--user` was the smallest part.

- **An emptyDir is writable by all, and is not sticky.** A rank could have renamed the credentials' folder, and been given the next key in its own.
  The container's first process closes those volumes before any rank starts.
- **The container that fetches the key wrote it as user 1000.** It is now root too, with no capability.
- **Root without `SYS_PTRACE` cannot look into another user's process.** Every stack and wait would have been `unknown`, with no error, and verdicts
  about stalled storage rest on those. The kernel goes by the caller's file-system user there, so the reading thread takes the rank's for a moment,
  and py-spy runs as it. With the capability nothing changes, since under Yama only root's py-spy may read a process that is not its child.
- **`job.env` reached the agent.** With `PYTHONPATH=/shared/code`, which is usual, a script could have left a `sitecustomize.py` for root to import.
  The chart hands the variables that say where code is to the ranks alone. `PATH` stays shared, since it may choose the Python that has firstfault.
- **An image need not know user 1000**, so the agent takes numbers. Such a user's home is now `/tmp`. It was `/`, where Triton can keep no cache.

## Found on the way

The first run under kubelets stopped at its fourteenth test, with a pod that never became a spare. Its node had been released, had lost its
pod, and had left the pool. A coordinator that had just restarted could not tell that the node's agent had heard of the release, so it fenced
it. No host outside the pool is diagnosed, and the controller added only hosts that had no row, which a fenced one has. The next pod there
would have held its GPUs for good. We first suspected that a diagnosis could not run as the ranks' user, but two had passed.
The controller now also adds a fenced host that awaits no diagnosis. Not fencing such a host would have lost the test that a repaired node is owed.
