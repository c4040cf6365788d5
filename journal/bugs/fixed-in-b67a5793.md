# What 0.2.0 at commit b67a5793 fixed

The [changelog](../../CHANGELOG.md) sums this list up. It describes that release, and later ones have changed some of it.

## Fixed

- A host that restarted in place after a hang no longer stays `stalled`.
- `why` gives errors to the right incident if a host's clock is set after the verdict, or before its agent and the coordinators restart.
- `bench job` runs until its last fault has been recovered from, however slow the machine is.
- The page clears the loudest hosts during a storm and when they tie, counts every rank that needs a dead GPU, and says that a host
  returned to its own place. "Act now" keeps its colour with no quorum, and a host's card takes the keyboard's focus and gives it back.
- Agents that are short of CPU no longer pass for a cut network, which made sound replicas sit out and got sound hosts named.
- A job no longer fails or restarts when a host whose scripts have finished is switched off.
- A spare that the job's hosts cannot reach gets no place, even if the cut takes nothing else.
- A replica sits out if a dead agent cannot start it, where the whole job waited. One that sits out comes back with no agent.
- A sound replica no longer sits out under a new agent in a shared pause, or as it joins beside another's dead path.
- A sound host is no longer named for a wait on a file, a key or its data loader, for a wait that spans a cut which nobody probed,
  for a peer that froze as its replica rejoined, or for being outvoted in a first operation. One whose agent has stalled is no
  longer named alone where a waiter may be the cause.
- An outage of the whole training network no longer gets hosts named as it heals.
- A path that drops the job's traffic and lets probes through has both of its ends named.
- A replacement whose first pass takes long, as under `torch.compile`, is no longer swapped before the time-out.
- A job is refused if all its replicas read the same data, if it calls `join` and never `steps`, or if an optimizer's
  `state_dict` leaves out its moments. Each trained wrongly, and exited 0.
- State that is not finite is never saved, so it cannot push out the sound checkpoints.
- An export is written as long as any replica comes to its `job.write`, and is in place when that call returns.
- The replica that takes over the checkpoints no longer waits for stalled storage when none is due.
- A replacement's warm-up may take the start-up time-out, and runs on the job's weights.
- A group across replicas that fails to form is tried again within a second.
- `analyze` no longer convicts a host for a failure that all hosts share, a monitor's kill, a record of an earlier boot, a wait on a
  shared file system, or the logs of an earlier start.
- An Xid that NVIDIA's catalogue does not clear is recorded as an error, and no longer as benign. It convicts nobody. Nor does a failed
  launch, or an Xid 74 whose registers the catalogue clears.
- `start FILE` ran the agents' old command in silence when the file had a new one. It now refuses. It also no longer names a
  step that a new job's ranks may not find in their folder.
- On a GPU, a gradient that the script divided through `.data` after its last backward pass could be averaged undivided.
- A port that the job does not use no longer gets its host named or its replica dropped, and one that only a rare group uses is
  missed only if that sends just a few bytes. Agents read the ports' counters.
- A rank whose exit status was lost is not taken to have crashed, unless it was in the midst of training.
- `python -I` and `-E` are watched, as is a Python whose wrapper sets `PYTHONPATH`. The package installs `firstfault.pth` for this.
- A rank whose main thread hangs beside a thread that keeps communicating is named once its peers time out.
- A link that keeps losing the TCP packets of an unchanged script gets a verdict.
- An outage of the name servers no longer stops a regroup, and a dead host that has lost its name is named and replaced.
- A record that only an absent coordinator held at a `recover` is [kept and shown](../../docs/ledger.md#recover) when that
  coordinator returns. It rejoins by itself, so no longer empty its data directory.
- After a change of credentials, replacements can join the running ranks. `status` names machines whose credentials differ.
- Empty disks begin no job for agents that remember a ledger, even if an operator's action came first.
- With one coordinator that hears nobody, or has another history, the rest can restart one at a time.
- Two coordinators that were paused together go on deciding after the third dies.
- A slow disk or a starved machine at a coordinator delays decisions, and no longer stops them. `status` names it.
