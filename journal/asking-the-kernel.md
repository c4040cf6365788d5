# Asking the kernel, where the agent used to guess

## The problem

An agent knew its ranks' positions and its logs. Five of the README's wrong answers came from things that the kernel knew and we
did not ask: what a still rank waits on, which ports the job uses, and whether its packets arrive. [What a host observes](../docs/hosts.md) has the result.

## What a rank waits on

| Source | Shows | Kept |
|---|---|---|
| `/proc/PID/wchan` | The kernel function. No path, and its names change between kernels | Only for a page fault, which is in no system call |
| `/proc/PID/syscall` | The call and its arguments, so a descriptor or a path. Numbers differ by architecture | Yes, with tables for x86-64 and AArch64 |
| The Python stack | A loader, a queue, or `torch.cuda` | Yes, at most every 10 s, since it takes a process |
| A wrapper on the store's `get` and `wait` | The key. The kernel shows only a socket or a sleep | Yes |

A bare futex could have been called `thread`. But a GPU's driver may wait on one too, and `thread` would then clear a host whose GPU has hung. So it is `unknown`
unless the stack is in `threading` or `queue`. A wait on a store is published without a move, or a loop that polls a store would never stall.

Each read runs in a thread that nobody waits for. Reading another process's memory can block behind its page fault on a dead mount, and an RDMA counter
is a command to firmware that may have just died.

A wrong guess: we matched the loader's frame by the name `_try_get_data`. py-spy gives qualified names on some versions of Python.

## Which ports the job uses

The old model let every port that fell count until the ranks had gone on without it, and forgot it a stall limit later. So an idle port that fell during a stall got its
host named, and a port that only a rare group used was forgotten too soon. These were three expected failures, which now pass.

| Option | Result |
|---|---|
| A port is used if its counter has ever moved | Every cabled port moves, by address resolution and the subnet manager's polls |
| A rate between two samples | It needs every sample, and misses a burst while the agent is down |
| Growth since the host first had ranks, against 64 KiB and 1 KiB a second | Chosen. It needs two samples. The allowance is our estimate, and no real fabric has checked it |

We hoped to delete `onward.py`, which decides whether ranks have gone on. It had to stay, for two reasons. A flat counter proves nothing until the ranks have got through: the
port that is dead at the start is flat too. And a used port may be half of a bond, without which the job does well enough. What went is the timer for forgetting.

## Whether packets arrive

sock_diag gives each connection's retransmissions in one request. We find the job's connections by the peer's address, and not by the ranks' descriptors, of which each has
hundreds. `tcpi_backoff` looked like the sign of a dead path, but it also grows while a hung receiver's window is closed, which would turn a hang into a dead path.
`tcpi_retransmits` does not, and a test holds that.

Each agent first read the connections for itself, every second. Under `run --local-hosts 96`, one process holds all the agents and the machine has every
rank's connections. Agents in a process now share one reading, which may take 5% of a core. We ran that job once each way, on three cores that other work also used. Both runs kept all 96 replicas
in all 12 steps. Before the change the agents went unheard near the end, which gave one verdict that named nobody; after it there was none. The CPU time was about the same, so the cause is not shown.

A lossy link under an unchanged script is named from this. We tried three tests for it.

| Test | Result |
|---|---|
| Over 2% of packets are sent again | It is reported, and names nobody. Many senders to one sound host could do that too, though we did not measure it |
| Connections with two peers are stuck at once, four times | It passed in virtual time. On real processes, with a quarter of one host's packets dropped each way, it named nobody in 120 s: a ring waits on one connection at a time |
| Connections are stuck four times, twice with each of two peers | Chosen. The same run named the host after 45 s |

## Probes that nobody asked for

A cut of both networks left no record, since only coordinators asked for probes.

| Option | Cost |
|---|---|
| Each host always pings three others | 18,000 pings a second in the main job, for ever |
| A host pings three others, each 1 or 2 s, only while a rank waits for them | None in a healthy job. A cut that stalls nobody is missed, and needs no explaining |

We chose the second. Such a probe is in no heartbeat until it fails, or a stall would put 9,000 results before each coordinator.

A late prober used to discount only delays over a heartbeat. Many shorter ones in a row could time a ping out while its answer lay in the socket. One fix was to begin the wait again after any
delay, but then a busy host could never be a witness. So every delay is discounted, and three pings must have gone in separate turns of the loop.

## Exits

`judge` decided whose fault an exit is in one function. It is now a list of seven questions in `agent/core/exits.py`. Over 303,072 combinations of status, state and last words, the two differ only
where they were meant to: a lost status of a rank that was never seen to train is no longer a crash (87 of them).

## Conditions

These count each `if`, `while`, conditional expression, `and` and `or`.

| Part | Before | After | Most in one function |
|---|---|---|---|
| Exits (`process.py`, `exits.py`) | 54 | 52 | 39, now 7 |
| Ports (`ports.py`, `onward.py`) | 32 | 31 | 9, now 6 |
| Counters (`traffic.py`) | 0 | 29 | 9 |
| Probes (`probes.py`, `datagrams.py`) | 96 | 96 | 11, as before |

So the agent has no fewer conditions. It reads more, and its worst function can now be read.

## The rules in 0.4.0

The [manual](../docs/hosts.md) gives what a user needs. These are the details that it leaves out.

### What a still rank waits on

When a rank has stalled outside any operation, or has been still there for 5 s, its agent looks at its main thread about once a second, and reports `blocked_on` with the path or key. That can clear a host, and never convicts one. Once such a wait has ended, the rank gets the stall limit again.

| `blocked_on` | Seen as |
|---|---|
| `file` | A system call on a file, folder or pipe, such as `read`, `open`, `flock` or `fsync`; a wait for a page of a mapped file, which has no path; or the script's own wait on one TCP connection, with the server's address. A wait for a future of `concurrent.futures` counts if every busy worker waits so |
| `store` | A call of `get` or `wait` on a `torch.distributed` store, which the rank itself publishes |
| `loader` | A wait for a `DataLoader`'s workers. If one of them is blocked on a file, that is the path |
| `thread` | Any other wait in `threading` or `queue`, a wait for a child process, or a read of a pipe that no other process holds, as after a child's death |
| `device` | A system call on a GPU's or RDMA adapter's device, or a call in `torch.cuda` |
| `unknown` | Anything else: computing, a sleep or a bare lock |

From the third look, the agent also reports that a rank `spins`, if its main thread is running at two looks in three, or `polls`, if it keeps waking and is seldom running. An event loop counts as polling, and so does joining a thread, unless the script trains in a thread.

If a stalled rank waits for a path, its agent and three others `stat` and `statvfs` it every second. In a start-up, only its own does.

The agent reads `/proc/PID/syscall`, on x86-64 and AArch64, and the Python stack with py-spy. Linux allows both to a rank's ancestors and to root. So an agent that adopted its ranks sees only `store`, and waits for pages, pipes, locks, NFS and FUSE with no path, unless it runs as root or `kernel.yama.ptrace_scope` is 0.

A new or woken agent, or a stand-in, gets up to 5 s for its first look at a rank that was still already, and no hang is named meanwhile. The last report of an agent that has died still excuses its rank.

A rank is *dormant* if its main thread has not run for 40 s, in the script's own code, while it waits on `unknown`, and for no child, and its other threads and children use under 5% of a core. Declare a `long_section` for a sleep that long.

### How long a rank has been still

| Meanwhile | The count |
|---|---|
| The whole host was paused | Leaves that time out |
| Only the agent was paused | Runs on, if the rank had been still for 5 s |
| A signal or a profiler stops a rank in an allowance or a wait | Starts from the stop. Once the rank runs again, its wait counts on from where it was |

### Ports and connections

Once a second, or less often if that would take over 5% of a core, the agent reads each adapter's counters in `/sys/class/net` and `/sys/class/infiniband`. The kernel's log says when a port goes down, and the counters say whether that matters.

| The port has carried, since the host first had ranks | While it is down |
|---|---|
| More than 64 KiB and 1 KiB a second | It counts until the ranks go on without it, as over a bond. It counts again whenever a rank stalls in a group that has not been used since |
| Less, though the ranks have trained with other hosts | It never counts |
| Less, and they have yet to; or its counters cannot be read | It counts until the ranks go on without it |

A host with a port that counts is no ready spare. A port whose only traffic is a few bytes in a rare operation looks unused. The RDMA counters have been tested only against a copy of their files' layout.

The agent also reads the kernel's state of each TCP connection to another host of the job. It reports a peer from which nothing has been acknowledged since a retransmission, and a peer or RDMA port to which 2% of the last 10 s of packets were sent again. A peer that merely does not read is neither.

### Probes

| Probe | Answered by | Sent |
|---|---|---|
| A UDP ping | The agent, or its stand-in | When a coordinator asks. Also unasked, to the next three hosts that a stalled rank waits with, so that a cut is on record even if it hid the coordinators too |
| A TCP connection | The kernel | When a coordinator asks, and after a ping that had no answer |

A host is silent once three pings have had no answer within the probe time-out. Time for which the prober itself was late does not count. Nor does a ping to a host whose kernel answers, since its agent may only be short of CPU, unless the coordinators miss that agent too.
