# Last words behind a flood

A rank printed 2 million lines (213 MiB) and then died of an ECC error. The agent read 64 MiB at the
exit and dropped the log. So a broken host became a ready spare, and 1.2 million lines were neither
stored nor counted.

Times are for that log, through the real core, on a busy 32-core machine.

| Option | Agent blocked | Verdict | Lines |
|---|---|---|---|
| Read it all at the exit | 8.8 s, so its heartbeats stop and it looks dead | after 8.8 s | all stored |
| Read it all in turns, then judge | no | as late, and peers with a short time-out give up first | all stored |
| Count the middle, and read the end | 0.17 s | at once | most only counted |
| Read the last traceback and the last MiB now, and the rest in turns | 0.01 s, or 0.23 s if there is no traceback to find | at once | all stored |

The last was chosen, and counting remains for an agent that has no successor. The end alone is not
enough, because an exit handler or another thread can print the flood after the traceback. The price
is that those lines are stored after the error that followed them.

With three elastic PyTorch ranks under `firstfault run`, the verdict came 1.2 s after the `raise`,
and 0.06 s after the agent had read the traceback. All 2,000,000 lines were stored.

## A run folder that disappears

logind removes a user's files from `/dev/shm` at logout. Moving the folder to disk would put page
writeback and a full disk on every rank's path, so the agent puts it back instead. A running rank
keeps its removed board and bell, and a file with no name cannot be given one. The first idea was a
symbolic link to `/proc/PID/fd/N`. But the link outlives the process, and a reused process id would
have the agent truncate a stranger's file. So the agent opens that path once, and holds the file.
