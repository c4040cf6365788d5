# What may convict a host

Release 0.1.0 convicted on any hardware line that it read. Real jobs showed the cost. A sentence
about row remapping in the training data quarantined six hosts. Another process's Xid 94, NVIDIA's
advice to drain, a systemd message and an unused port each ended a healthy run.

The two errors are not alike. A false conviction ends a healthy job and spends a spare. A missed one
only delays: if the device was the job's, a rank soon dies or hangs, and that is convicted anyway.
So a record that cannot be tied to the job is kept, and the ranks' own fate decides.

## A rank's text

| Option | Outcome |
|---|---|
| A longer list of lines that only the kernel could know | Rejected. It was the old rule, and any text can be a sample |
| Ignore a rank's text altogether | Rejected. Without `CAP_SYSLOG`, CUDA's ECC error is the only word of a dead GPU |
| Any hardware line shortly before a bad exit | Rejected. A loader that raises `ValueError` and quotes its sample would quarantine each host in turn |
| The last error, in the runtime's own words, with the status of an uncaught exception | Chosen |

A line with no traceback counts only if it is the very last one and the rank has not moved since.
That admits a script that catches the error, prints it and exits 1. It leaves one hole: buffered
output that is flushed at a silent `exit(1)`, and ends with a sample that is exactly such a line.

## Which GPU is the job's

The second release looked at the `/dev/nvidiaN` and `uverbs` files that ranks held, against the
driver's list. Where it could not tell, it convicted. That was tested only beside a made-up driver
folder, and stand-in hosts that copied real sites broke it both ways:

| Host | What the guess did |
|---|---|
| NCCL keeps every active adapter open, the storage one too | That adapter's record ended a healthy job |
| NVML leaves all eight GPUs open in each rank | The rank's own dead GPU was "not surely used". The verdict was ambiguous over three hosts, and a sound one was swapped out |
| The ranks hold a virtual function, and its physical function logs the lost cable | The port was dismissed as unused, and the verdict did not show the record |

Each could have had its own patch (follow `physfn`, skip NVML's handles), but an open file never
meant use.

| Option | Outcome |
|---|---|
| Ask NVML for each process's GPUs | Rejected, and not tried. It calls a driver that has just lost a GPU, on the path of the verdict |
| Read `CUDA_VISIBLE_DEVICES` | Rejected. It is often unset, and CUDA's order is not the bus's |
| Convict only by effects | Rejected. A dead GPU often hangs its rank, so the usual fault would wait for a stall |
| The rank says which GPU is its own, and all else goes by effects | Chosen. It deleted the hundred lines that read `/proc` and `/sys` |

How a rank knows took a second try. `torch.cuda.current_device()` was the first idea. It belongs to a
thread, the watcher publishes from its own, and a script that writes `cuda:3` never sets it, so every
rank would have claimed GPU 0. Reserved memory has neither fault. It is read once, after the first
operation, since a stray tensor on GPU 0 often comes before the model and since the allocator's lock
can be held by a call into a dead GPU. No machine with several GPUs was at hand, so that choice was
tested only against a stand-in for `torch.cuda`.

The effects are split by who can see them. A death is the agent's to judge, since it has the exit
status and the last words. Whether a stopped rank is a victim is known only from other hosts, so
every report carries the note and the rules decide.

A rank's last words are no longer a fatal record on the agent. When one NVLink fails, every GPU of
the domain dies with the same words, and only one kernel says "Fatal". The words still make a fault,
but the host is not marked broken unless a verdict says so.

The price: a monitor that gives only a GPU's index, a rank that has yet to complete an operation, and
a machine check all wait for an effect now. A drill that appends an Xid for some other address to the
kernel's log gets a note and no verdict, so drills post it to the API.

A noted record must not be lost, or a host with a dead GPU would later be a ready spare. It is in the
agent's memory and in the ledger; see [a-hosts-standing.md](a-hosts-standing.md).

## Ports

The old proof that a port is unused was three steps, and unchanged scripts have none. Operations
work for both kinds, but one that was under way proves nothing, so only those begun later count.

Two stricter proofs were rejected on paper. Waiting for every channel to move never ends, since a
start-up broadcast is never repeated. Reviving a port when a rank waits in a channel that has not
moved since would convict at the first checkpoint's barrier, hours later. The price is a host that
sends one group's traffic over a second port. If only that port dies, it may be forgotten, and the
stall is left to the probes.

## An old line after a release

Dating lines by their stamps fails, because a file's stamps may be uptimes, have no year, or be
missing. Order is enough: the agent reads its logs to their ends before it takes in a release, and
stamps a record with the slot that its event carries. Agent and coordinators then clear the same
records. They used to differ, which left a released spare unready for good. The price is that a
fault between a release and the agent's start is taken for the old one. The health check is the
guard there.

## The rules in 0.4.0

The [manual](../docs/attribution.md) gives what a user needs. These are the details that it leaves out.

Only the kernel, the monitors in `agent.logs`, posts to the API and a process's exit are trusted. What a rank prints can explain only that rank's own exit, a hardware error only with a traceback or an abort, and a line that a program writes to the kernel's log changes nothing.

The agent does not guess which devices the job uses. A fatal record convicts at once if it names a rank's process or that rank's own GPU, if the host has no ranks, or if it was posted to the API. A rank's own GPU is the one on which PyTorch has reserved the most memory, and for a rank on a MIG slice only the loss of the whole GPU or of its firmware counts.

Any other fatal record is only *noted*. The job trains on, and the host gets no new place. The note convicts if the host's ranks then die or stop with no other cause. An adapter's fatal error, and Xid 154's advice to "Drain and Reset", are never more than noted while ranks run. Xid 94, a contained error, convicts only if it names a rank's process or a rank dies of a CUDA error within 60 s.

Some lines are recorded as events and never convict, since a sound host may log them too: an Xid with no known action (`unproven_gpu_error`), a drive's error or a read-only remount (`unproven_disk_error`), a failed launch (`launch_failed`), and any trouble of NFS or Lustre. An NVMe controller that the kernel has given up (`drive_failed`) is a fatal record, and is only noted while ranks run.

A port that is down keeps its host out of the pool, unless it is not needed.

An NVLink error waits 1 s. If another host's agent has seen a GPU die within 2 s of it, it is put down to that GPU and counts for nothing. That goes by the two hosts' clocks, either as they read or as their heartbeats line them up.

dcgm-exporter's gauges show a fault for as long as it runs, so each value counts once, until the gauge is reset. A reboot resets all but the one for a failed remapping.

A fatal record explains a rank's death by a hardware error within a step and 10 s of it, if that rank is of the same replica, the error is NVLink's, or ranks on other hosts die alike. It explains no other death.

Ranks on several hosts that die of the same hardware error each name their host. If they share a replica, or the error is NVLink's, one dead GPU may have failed the rest, and the verdict is ambiguous. If most twins die so, it names nobody, after 1 s in which a host's own record may still explain them.

A rank's exit is its host's fault if a signal killed it, or if it failed after an error of its own or with no word. It is a victim if it failed after a peer's error or a time-out. Under an unchanged script that holds for any status or signal, unless the kernel recorded a kill. SIGTERM to a few ranks names their host, and nothing is held against it.
