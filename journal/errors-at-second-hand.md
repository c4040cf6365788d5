# An error at second hand is a lead

**The problem.** In 0.4.0 an error convicted its host unless a list of words excused it. Testers wrote
six incidents after public reports, in which a victim's words were on no list, and each named a sound
host. And where `analyze` did doubt, it often gave `ambiguous` with one host, which says the same as a
name.

## Options for an error

| Option | Result |
|---|---|
| Add each incident's words | Not tried. The next library has others |
| Convict only by listed errors | Mended five of the six, and failed 121 of 1,235 existing tests |
| **Go by where it was raised, whom it names, and what its replica spans** | Chosen. It mends all six. By itself it costs no name in the existing incidents |

A frame counts at any depth only in code that never calls the script back. So FSDP, pipelining and
checkpoints do not count. Nor does opening a group, which a host's own ports and devices make fail.
A function that is only named like a collective counts if it is the last frame.

Following each process's frames costs time: 100,000 lines of nothing but tracebacks take 0.44 s of
CPU, and took 0.33 s. Lines of steps cost no more.

## Options for one candidate

| Option | Result |
|---|---|
| Keep it, and say what it rests on | 0.4.0's. False if a log is cut and the real fault leaves no trace, or if a monitor kills a waiter |
| A lead only for a log that stops at the last step | A log that is cut earlier, or missing, shows less and would claim more |
| **A lead for any doubt that leaves one host, and for any list that rests on missing lines alone** | Chosen |

On the 1,720 generated incidents of the accuracy benchmark, one row moved. The 16 waiters that a monitor
killed, with no host at fault, now name nobody.

We also tried it where a launcher, RAS or NCCL speaks outright of one host. That took the culprit off
the list in three reported incidents, and mended none. There the word is evidence and no mere gap, so
those keep their one candidate.

## The hosts that are no longer listed

Each was the only candidate, and is now the first lead. None had been attributed.

| Incidents | Why |
|---|---|
| `torch-216-dead-host`, `another-jobs-pod-was-evicted`, `eviction-before-the-job-began`, and their controls | One log just stops. Their keys now ask for that first lead, and no name |
| The control of `caller-of-a-dead-host`, and the generated incidents in which a silent host has one file, or few that log steps | The same |
| A dead host whose logs, or a hung rank whose dump, were not collected, and of which nobody speaks | A sound one's may be missing too |
| `name-server-down-at-launch` | Its host was sound, and its name could not be looked up |
| A rank that exits without a word, or is killed after a monitor's warning | A waiter ends in the same way |

`kubectl-timestamps-hide-an-exception` would have joined them: a rank raises about its data after a
long pause, on a host that dates no step. The doubt came only of the minute that is allowed between
clocks. Every rank of every other host lost it within seconds, so none was late, and it is now attributed, as it
already was where each host dates its steps. An error that a script might raise for anything gets no
such benefit.

## What is left

- A script's own wait, in its own code and with an error that seems to tell of its data, is still
  named if its host dates its steps, and some rank of every other host was waiting by then.
- An error with no traceback is judged by its words and its times, as before.
- A live job does not read tracebacks in this way.
