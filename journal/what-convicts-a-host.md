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
