# Whose line it is

## The problem

`analyze` scored 1,020 of 1,020 on our generator and 5 of 38 on incidents arranged as people
collect them, naming an innocent host in 10. The generator always wrote `logs/HOST/rankN.log`, so
a line's owner was never in doubt. Real users have one Slurm file. The reader took a folder's name
for a host ("agents", "dmesg"), trusted a job file over the logs, gave an unprefixed line to
whichever rank had spoken last, and dropped every error that had no rank. Nearly all the misses
were of identity, not of judgement.

## Options

| Option | Why not, or why |
|---|---|
| A reader for each launcher, chosen by sniffing the file | Rejected on paper. Real files mix them: `srun -l` around torchrun around NCCL |
| Give each process with no rank an invented one, and keep one story for each rank | Rejected. A host put into a vacant place by guess is named when waiting ends at that place |
| Each line says what it knows of its process (host, rank, local rank, task, pid), and one pass joins them | Built. A launcher is then a few patterns and a label, both data |

Placement takes the *smallest* block size that fits every tie, because that block lies inside the
true one and so claims nothing false. Dividing the ranks by the number of hosts that were named
was the first idea, but two named hosts of four fit a block of twice the size by accident.

A folder's name is a host's only if it is what varies between otherwise equal paths, and is not
made of common words. A list of words alone cannot be complete, and the shape alone takes `run1`
and `run2` for hosts.

## Runs in one file

The old rule, that all above a file's last `Bootstrap` line is an earlier run, dropped the error
of a fast rank whenever a slow one started after it. A process prints that line once, so only a
*second* one for the same GPU begins a run, and only if something ended or stepped in between: with
one GPU visible to each task, every process is GPU 0. Steps after a cancellation begin a run too,
except for a few after a time limit, which a job that handles SIGTERM does take.

## Guarding against fitting the examples

| Set, all model-labelled | First try | What was wrong |
|---|---|---|
| 28 of the 38, read while designing | 28 | |
| The other 10. Only their names had been seen, and those did suggest some patterns | 9, with 1 innocent | Teardown had erased the controls: the same segfault on three more hosts came after srun's order to stop |
| 39 new ones, written afterwards by the same author | 32, with 2 innocents | See below |
| 6 real jobs of three torchrun launchers over Gloo, in one file | 6 | |
| The generator's incidents in five new arrangements, and its old ones, 136 seeds each | 3 innocents in 2,176 | See below |
| The same after those fixes, 340 fresh seeds each | 3 innocents in 5,440 | A caught error on a rotated log's first line came before its own label's first step |
| Again | 1 innocent in 5,440 | A victim whose log was cut seemed to have exited without a word. Failed paths that avoid its host now outweigh that |
| Again | none in 5,440 | |
| 22 more by the same author, after most of those fixes | 22 | |

The innocents were these. A data loader's worker, killed by an operator's `scancel`, raised in its
rank; so an order to stop that no failure led to now makes everything after it teardown. A host
that said nothing in a shared file was "silent" beside the real culprit; silence now needs a file
of the host's own. A victim whose log was lost seemed to have aborted without a word; a wordless
exit now counts only where its words would have been. An undated error took its date from the
next pod's first line, and so looked old. The five other misses were formats: `tail`'s headers,
PALS's shepherd, EFA's instance ids, a long host name, and JAX's roll call under `srun -K`.

A first-try score of 82% on incidents by the reader's own author says that strangers' files will
find more.

## Dying alike

The old rule asked that most twins share an error. But a stale NFS handle or a checkpoint race
strikes two hosts of six, and neither is at fault. After the fact no twin can show that it would
have got past the same point, so two hosts are now enough. The price is two real faults with the
same words, which go unattributed. Kills need three, as in a live job.

## What it cost

Reading labels and resolving processes first made one large file 1.7 times slower. Keeping only
each process's last step, and building a note's key from the fields that are present, took back
part of that in one comparison. In the benchmark, side by side on a busy machine, a failed job's
lines still go at 94,000 to 122,000 a CPU second against 184,000 to 219,000 before, and the logs of
24,576 ranks take 6.6 to 7.1 s against 5.3 to 5.5. Dumps lost 0.4 s to seeking a host's name in
each path, until that was done once for a folder. A cache of whole lines would have won the benchmark, whose lines repeat, and
nothing on a real log, so it was not built. Splitting one file among workers was not tried: the
part that must run in order is about 45% of the time, so it could at most double the speed.

## Sharing the live rules

Three of the rules for a dead job had a live twin: own records, deaths and hangs. They now are the
live ones, which took two conditions there (no window can be too short, and no twin counts as
living), and changed no answer on any incident above. A rank with no last words is passed as one
that gave up, since live a `terminated` rank is convicted at once.

The others stay. Link errors could be passed as failed probes, but the live proofs of reach need a
snapshot from each prober and an operation stuck between the ends, and a process whose rank no log
gives has neither. The chain would also cite probes that were never sent, in place of the line.
That was judged by reading those rules, and not tried.
