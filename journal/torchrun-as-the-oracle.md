# torchrun as the oracle

People first try `firstfault run` as torchrun. Eight small scripts that torchrun runs well ended
otherwise under it: one never ended, two were ended by our timers, one lost its store, one its
upload, one its signal, and two had their files moved. Each had a local fix. Reading torchrun's
agent showed that they came from three ideas of ours that it does not have.

## A job ended only through a verdict

A failed rank led to a restart only if a rule spoke, and the rules wanted a twin to compare with.
When rank 0 raised after the rest had exited there was none, and the job sat for 1,000 s until it
was stopped.

| Option | Why it lost, or won |
|---|---|
| The agent ends its other ranks at once, as torchrun's does | The survivors are the evidence. Without them, an error that all ranks would raise names the first host to get there |
| Add a rule for this case | The next case has no rule either |
| Decide the end from exits alone, and give the rules a bounded time to speak first | Chosen: `recovery/ending.py`. 5 s if they follow nothing up, and 65 s if they do |

The bound is only a net. With the rules of that day, a rank that raised while its peers had no
process group, or had finished, took 57 to 70 s to end a job that torchrun ended in 2 to 6. The fix
for that is in the rules, which now judge a death whatever the other ranks do.

The same file fixes two elastic endings. A replica that failed after the last step was "replaced",
and the job reported success while the replacement waited for a donor. And progress was any
checkpoint with a new name, so a job that failed after its loop saved step 20 for ever.

## Our timer copied PyTorch's

We read each wait's time-out, and killed the job when it passed. Every misreading killed a sound
job: a barrier given exactly the default 30 minutes was taken to have none. Reading better cannot
be enough, since a script may catch the time-out and go on. So a time-out that we read now only
times the verdict. Unless the user sets a timer, the plan waits for a rank to exit badly, which is
PyTorch's own timer at work. The price is torchrun's: a hang on Gloo idles for 30 minutes, though it
is named in 50 s.

## Rank 0 owned the store

| Option | Why it lost, or won |
|---|---|
| Serve the store's protocol from the agent | A private protocol of PyTorch's, to be kept up with |
| Import torch in the agent | Seconds of its event loop, and the store dies when the agent is upgraded |
| Start a server at the first connection | No cost for a script without torch, but its import of torch would come after the ranks' in every life |
| The agent binds the port, and hands it to PyTorch's `TCPStore` in a process beside rank 0 | Chosen. A taken port is an error at once, and early ranks queue on the socket |

The server ends itself, once rank 0 is gone and no agent holds its assignment, so nothing leaks if the
launcher is killed.

## Signals and children

Before a restart we sent SIGKILL, since a fenced rank must not act. But scripts save on SIGTERM, and
torchrun sends it. It is safe where the host keeps its place: its new rank starts only when the old
one is gone, and the rendezvous waits for that. A host that has lost its place still gets SIGKILL.

A second signal used to mean SIGKILL. Under Slurm, SIGTERM follows SIGUSR1 while ranks are saving.

We kept exit status 128 + N, where torchrun gives 1 with a traceback. It is released behaviour, and
it tells a batch script a preemption from a failure.

## What the table showed of PyTorch

- `monitored_barrier(timeout=T)` applies T only on rank 0. The others wait for the group's time-out.
- A process whose `Work.wait(T)` has timed out can hang as it exits, and torchrun then never ends.
- A rank that exits straight after a Gloo operation can abort with "terminate called without an
  active exception". It failed two rows under torchrun in about 300, so the rows now destroy their
  group and pause before they exit.
- On two nodes, torchrun's sound node runs on, or waits 300 s and exits 0. The table ends it, as a
  scheduler would, and compares the job's status.

## A blind trial, and the replica that never came back

Twenty jobs were written by a model from the manual alone and run once under each launcher, eight of
them on two nodes. None ended differently in a way that the manual does not state. The whole table
(`FIRSTFAULT_ORACLE=all`, then 201 rows) agreed in one run. The trial did show a verdict on a rank
that evaluated for a minute and then finished: the job ended before the calm that `resumed` needs, so
the last word was the accusation. A stalled rank whose script ends with status 0 has now resumed.

A replica had been seen restarted 11 times for one error in `join()`. Fourteen variants were tried.
Thirteen were parked after two or three restarts, since repeats of a healing rank had been counted meanwhile. The
guess that errors with ever-changing words would escape that count was wrong: strikes bound those. The
last never ended. Its replacement exited on a network error, so it was a victim with no root, had
no verdict, and with no spare no retry; the others waited for it at the loop's end.

| Option | Why, or why not |
|---|---|
| Call a network error in a healing rank its own fault | It would name a sound host whenever a peer really had gone |
| Let the loop end without a healing replica | In a long job the replica would still stay out, in silence |
| Retry from exits alone, with nobody blamed, and stop after three (chosen) | It is how a failed life already ends: a verdict gets its time, but nothing depends on one |

The first version still never ended with two ranks in a replica. The guess was an open suspicion, so
the wait for one was bounded at 65 s. That bound stays, but it was not the cause: a healing rank
reports a view older than its own process, and the roster discards such reports. An exit is now read
by generation alone.

## The special cases in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### Three ways to run

Without `--config`, `run` starts its own coordinator and agents, and restarts them if they fail. That ends no rank. Its first line names a folder that holds the ranks' logs, the evidence, and a configuration file for `firstfault status -c`. If that folder is removed, the job goes on with no verdicts or restarts, and ends when a rank fails or all have finished.

The commands of a job on several nodes find each other by their user, port and `--rdzv-id`. Node 0 gives each run its own ports and credentials, so no two jobs meet, and its restarts and time-outs hold for all nodes. A second node 0 is refused, and any other command whose place is taken waits for the next job. If a node's command is killed, another may take its place, and any ranks that it left, but only with `--elastic` or `--max-restarts`. The job fails 10 s after no other node has a rank left.

With `--config`, the coordinators of a site must be running, and the host needs a reader token. The file gives the job's shape, time-outs and restarts, and its `job.elastic` must agree with `--elastic`. Each command finds its place by the machine's name, `--host` or `--node-rank`. A command serves one job: the one that is running, or else the next. A spare waits until it is given a place.

### How a job ends

A job ends when every rank's script has ended, and fails if any of them failed. After a failure, the other ranks get a few seconds to show whose fault it was, then SIGTERM, and SIGKILL after `--shutdown-timeout`. A restart runs every rank's script from its top, so pass `--max-restarts` only if the script resumes from its own checkpoint. firstfault never moves or deletes a script's files.

| Exit status | When |
|---|---|
| 0 | Every rank exited with status 0, or an operator ran `firstfault stop` |
| 1 | The job failed, could not start, or can make no progress, or its output could not be written. With `--config`, a job that may not restart waits for an operator instead |
| 2 | The command line is wrong, or the script does not exist |
| 128 + N | `run` received signal N |

**Signals** that `--signals-to-handle` lists are passed to each rank's process group, and nothing is then blamed or restarted. Without `--config`, a signal to one node's command ends all nodes alike, unless that node has finished or holds no place. A further signal reaches the ranks as SIGTERM, but a second Ctrl-C kills them. For Slurm's `--signal=USR1@300`, pass `--signals-to-handle SIGTERM,SIGUSR1 --shutdown-timeout 280`.

**A rank's children** are left running once the rank has exited, so a background upload outlives the job. With `--elastic`, a rank that fails or is replaced takes its process group with it.

**Output** reaches standard output whole and in order, and `run` waits for a slow reader before it exits. After a signal it waits 10 s. Beyond 64 MiB, what the reader has yet to take is kept on the logs' disk. If that has only 1 GiB or a tenth left, ranks wait for the reader, as under torchrun, and no host is named for it. Colours are removed, and control characters other than tabs and line ends are escaped, in a file or a pipe too. The rank's log has the bytes unchanged, and is rotated to `.log.1` whenever it reaches `ulimit -f`. `os.fsync` of a rank's output syncs its log.

**The `TCPStore`** on `MASTER_PORT` is served by the launcher. If that port is taken at the first start, the job fails at once, with no verdict. A restart moves on to another port. Rank 0 serves the store if the script chooses another port, or if firstfault's own Python has no PyTorch.
