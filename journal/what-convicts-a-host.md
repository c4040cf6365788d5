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

| Option | Outcome |
|---|---|
| Ask NVML for each process's GPUs | Rejected, and not tried. It is exact, but it calls a driver that has just lost a GPU, on the path of the verdict |
| Read `CUDA_VISIBLE_DEVICES` | Rejected. It is often unset, and CUDA's order is not the bus's |
| The `/dev/nvidiaN` files that ranks hold, against the driver's list read at start-up | Chosen |

CUDA opens every visible GPU, so four ranks on an eight-GPU machine may hold all eight. The first
design had a third answer, "perhaps". It came to the same as "unused": do not convict now, and let a
CUDA error in the next minute convict. A rank that has already died holds nothing, so "unused"
needed that second chance anyway. Only "surely used" convicts at once, which covers the usual rank
for each GPU. Walking 426 processes for a wrapper's children took 16 ms, and is done only when the
ranks themselves do not hold the GPU.

This was tested with real processes beside a made-up driver folder. No machine with several GPUs was
at hand, so what CUDA opens there is assumed. If it opens fewer, more records are surely tied.

Where the driver lists no such GPU, the record convicts. That is how a container without
`/proc/driver` and every simulated host look, and most hosts give all their GPUs to one job. The
exception is a record that names a live process which is not the job's. The name must match too,
since the kernel's process ids mean nothing in another namespace.

A deferred record must not be lost, or a host with a dead GPU would later be a ready spare. Only
marking the host unhealthy was not enough: nothing would say why, and `release` refuses a host that
is not set aside. So the record becomes a fault when the host has no ranks.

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
