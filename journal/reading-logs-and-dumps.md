# Reading logs and dumps

## Classifying a line

The agent classifies every line of a storm, and the target is 100,000 lines a second on a core.
There are about 150 patterns, and a search that fails still costs a few tenths of a microsecond,
so trying them in turn could not meet it. One big alternation would lose their order, which
matters: the same watchdog wrapper holds a time-out, an ECC error or an illegal address. Both
were ruled out on paper.

What was built: each pattern names keywords, a line's words select a handful, and the selection
is cached by the line without its digits. The first version had only that cache. Error lines with
a fresh hexadecimal address missed it every time, so a second cache is keyed by the set of
keywords. The slowest line that we could construct, every keyword followed by a repeated fragment
of a real line, takes 4 ms, because lines are cut to 4,096 characters and repeats are bounded.

Dropping the letters a to f from the shape too made addresses hit the first cache: 6.7 µs a line
against 8.4. But keywords then collide ("cuda" and "ue" both become "u"), more patterns are
tried, and ordinary errors went from 4.8 to 6.4 µs and free text from 8.0 to 11.7. It was taken
out again. What helped was outside the patterns: reading and writing in blocks, and not importing
the rest of `analyze`.

Xids follow the immediate action in NVIDIA's catalogue. A non-fatal uncorrectable PCIe error is
benign: the agent acts on a hardware line at once, and a device that does not survive one logs a
record of its own. Reading the drivers' source showed three more lines that would have convicted
a working host. mlx5 prints its syndrome at every severity. AER's recovery "fails" after any
non-fatal error if a driver has no handler. CUDA's contained error also means a bad access to a
peer's memory. A slot's "Link Down" and a port's containment event were fatal at first, but they
name no device, and pulling a drive prints them.

## Which kernel records count

The first guess was that a fatal record within the job's time is a fault. That fails three ways:
plain dmesg has no wall time, other programs crash too, and ports flap. A generator that gives
every bystander such noise measured it. The first version blamed an innocent host in 21 of 340
incidents: 11 for a monitoring daemon's segfault on a host at the end of a failed path, and 10
because a job-wide exception was compared rank by rank, though torchrun had stopped the twins
before they could raise it. Now a process id must be the job's, and twins are compared by host.
Records that cannot be placed only break ties.

Cutting a bystander's log at a random byte found two more. An exception that the rank had caught
became its last words, and a host with one cut file looked silent. The job cannot step without a
rank, so a log that ends steps before the others' is now known to be cut. A missing file is never
silence, which has a price: of two culprits, one with no files goes unnamed.

A bug that every passing test hid: repeats of a line are folded together, and NCCL's `Bootstrap`
line was folded into the INFO line after it, so no address was tied to a host. The sample with a
failed path was still right, because both ends complained. Emptying each file of the samples in
turn (584 cases, with cuts) showed it.

## What the generator hid

It scored 1,020 of 1,020 while every rank logged its steps into one file of one run. Real jobs
are not so tidy, and the same incidents, rearranged, named an innocent host this often in 170:

| Arrangement | Innocent | Why |
|---|---|---|
| One rank logs the steps | 76 | A record was dismissed only by its own host's steps |
| An earlier run in the same files | 137 | Launchers' lines were never dismissed, and an old summary made later errors look quoted |
| torchrun's attempts side by side | 30 | All attempts were one story |
| Rotated logs | 12 | The older file's step counted as the last |

The job cannot step without every host, so any rank's last step now dates all of them, with a
minute's slack for clocks. An undated error takes the next date in its file. If every error
precedes the last step, the two must be in different time zones, and dates are not used. That
left 14 in 1,020, all a caught exception in a job that reached its time limit, which Slurm's own
line now settles. Counting steps across all of a rank's files was rejected: a stray "step 0" in
stderr would have dismissed every error there.

## When a date proves nothing

Two more arrangements blamed innocent hosts: no step logged at all, and kernel logs in another
zone, with one bystander's old record moved into the failure. Guessing the zone was rejected: a
kernel log may have no line near the job to guess from. An old record in another zone and a real
second fault can leave the same bytes, so a date alone no longer convicts a host whose ranks
waited like the rest, when something else explains the failure. With no steps, a time-out less its
length still says when the job stalled.

The first version left 7 and 11 innocents in 170. Most were a job-wide exception, which made every
host a suspect and so bore out any record. Two were a failed path with an old record at one end
and the real one, misdated, at the other. That the real one lies a whole number of half hours from
the stall now makes the pair ambiguous. It never convicts, since one old record in fifteen lies so.

Of 1,020 fresh seeds, the old rules named an innocent in 460 with no steps, 607 with no steps after
an earlier run, and 919 in another zone. Fresh seeds also found three rarer cases, once each. Two
hosts with broken NICs convicted the peer that they shared, which the new rules had caused. And in
a job-wide error, a log cut at a caught exception, or in the middle of the shared one, stood out.

## Rules for a dead job

The live rules were tried on paper first. They wait for twins, probes and fresh reports, none of
which can come, and with dumps alone every rank is every other's twin, which is quadratic. So
final bundles have their own list, on the same graph, sharing the live rules where they fit.

In NVIDIA's dumps of two GPU errors, nobody's oldest operation waits on rank 14: its CPU had
enqueued all that its peers had. Following edges finds only rank 12. So every rank is checked
for an operation that a peer has completed. Broadcasts and the like are exempt, since their root
can finish alone.

`pg_status` is keyed by a local id that only entries tie to a group, and a healthy peer may have
no entry in the group that matters. Ids and numeric group names both grow in order of creation,
so the sorted lists are paired when they are equally long and no entry disagrees.

Not solved: a GPU that dies inside a receive makes a two-rank cycle that is symmetric in the
dumps. Its tensor peers could break the tie, if all ranks of a group run the same code. A wrong
guess would name an innocent rank, so it stays ambiguous.

## The cost of 24,576 dumps

One core first took 6.3 s. `pickle.Unpickler` on a `BytesIO` calls `read` for every opcode,
because that stream has no `peek`; a `BufferedReader` around it brought the run to 3.7 s. A third
of what remains for each file is the unpickler itself, so the rest of the gain comes from worker
processes. They were wanted anyway: nine bytes of pickle can ask for 32 GiB, and a deeply nested
key crashes the interpreter. The world group adds 160 KB to each dump. It is parsed once in each
worker and then only compared.

Keeping only each operation's latest completed entry cost as much as it saved at 20 entries.
Reading `pg_status` only when the entries leave a doubt, and not tracing the heap at exit, took
2.7 s to 2.45 s, with the two versions interleaved. `pickle.loads` alone takes 0.8 s of that.

## Stories crossed with collectors

Incidents written one at a time each test one story in one format. Crossing 21 stories with 24 ways
of collecting them, with and without NCCL's and torchrun's lines, gave 1,080 cases. On the first
try 781 were right. Of the 134 that named another host, some named the right one by its
address or came from a case that made no sense. The rest had five causes:

- Python prints a whole traceback for an exception that it ignores, or that ends only a thread.
  In a job that finished, that was the only error, so it convicted.
- MPI's number is a launcher's if mpirun starts torchrun. It is now a task, as Slurm's is.
- SkyPilot's label has a pid, like Ray's, but of a whole host's command.
- A collector's stamp came before that of `dmesg -T`, and made an old Xid look new.
- A caught exception convicted a rank that later timed out, when the real culprit had said nothing.

With those fixed, 36 new incidents about noisy bystanders named an innocent in 9: a fault of a host
outside the job (2), a victim's own `TimeoutError`, a retried allocation, a deleted pod, a failed
import before start-up (2), a health check's list of patterns, and source code in a traceback. Two of
them are now ambiguous, and the rest right. A third batch of 24 named an innocent in 5, all of which
only mentioned an error: in a warning, a help text, a counter or a configuration. Those are fixed
too. So about one new kind of noise in five fools the reader, and more should be expected.

Headings and rows of JSON count only in a file that begins with one. A script that prints
`=== gpt2 ===` would otherwise put all its later lines on a host of that name. A label after an
arbitrary stamp was rejected for the same reason: that is where loggers put their names.

## Certificates for a dead job

The verifier now checks these verdicts too. Giving every rank a stillness of the longest stall limit
let the live stall proof, and its check, apply unchanged. It rejected none of 6,460 generated
incidents. A planted certificate that moved a silent host's blame to a waiter did pass at first,
since the check asked only whether the host was in the awaited group.

The aim was to delete `postmortem.py`, by restating link errors as probes and missing files as lost
heartbeats. That was rejected on paper, and not built. The live proofs also need answers that no
file holds: that both ends of a path answer others, and that a host with no agent is up. Inventing
them would put false statements in the bundle, and asking `final` at each one would move the same
rules into the live ones. So seven rules remain, and the verifier has four checks for their
witnesses.

## Older bundles

Of 826 bundles from the released versions, 12 replayed to another answer. Five had lost a right one.
Their rules had marked a stuck rank as failed, timed a path by any wait across it, and not waited for
hosts that fell silent a moment later; one was held back by a wrong earlier verdict. `older.py`
restates those facts. Timing every silent probe by a wait broke another bundle, whose port had its
own record. The other seven were wrong or incomplete when stored: four blamed a sound host, and three
left out one that the simulator had struck. `replay` says which hosts differ.

## Reading a line only once

Labels, restarts and tracebacks had halved the speed. The limit for a line in Python is reading it,
one translation and one lookup, which the profile puts at about 1 µs. The patterns cost 3 to 5 µs,
and keeping a note as much again. Most lines differ from an earlier one only in their digits, and
all but 20 patterns treat digits alike, so a line's *form* fixes where its fields lie.

| Change, in CPU seconds for 400,000 lines on a shared machine | A job's logs | Errors only |
|---|---|---|
| Forms in the classifier | 3.6 to 2.6 | 4.3 to 4.0 |
| The label's place kept with the form | 2.6 to 1.9 | 4.0 to 2.3 |
| A repeat counted unread (another sample) | 2.5 to 1.7 | 4.2 to 1.8 |

The first two rows looked like enough. On an idle machine and a fresh sample they were still 10%
behind 714818e, which led to the third. These are the medians of three runs there:

| Input | 714818e | Now |
|---|---|---|
| A job's logs | 1.98 s | 1.94 s |
| Errors only | 3.11 s | 2.20 s |
| Errors with an address each, so that no form repeats | 5.16 s | 9.62 s |
| 24,576 ranks' logs | 5.87 s | 4.73 s |
| 24,576 dumps, on all cores and on one | 1.06 and 3.50 s | 0.94 and 3.58 s |
| `classify`, a job's logs and errors only | 1.36 and 2.33 s | 0.93 and 1.21 s |

Lines with no repeating form pay for the lookup and for the label's search, and `classify` is about
a quarter slower on them too. A large job's time is in serial passes over its notes, with a flat
profile. Joining each process's start-up notes removed a quarter of them; that and 16 workers were not
timed apart. Half of a dump's time is the unpickler and a fifth is opening and reading the file, so
one core is where it was.

## The rules in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### What to collect

- **The job's output**, in one file or in one for each host or rank. The labels of `srun -l`, torchrun, mpirun, PALS, pdsh, `parallel --tag`, `grep`, journalctl, `kubectl logs --prefix`, stern, Ray, SkyPilot, TorchX and SageMaker are understood. So are the sections of `tail`, dshbak, `clush -b`, Ansible and `=== HOST ===`.
- **A log service's export**, as a table with a header or as JSON, with one row on each line or all in one document. Up to 100 lines may come above the rows, and the latest row may come first. A row's time may have any zone or none, or be a Unix time. [These keys](../src/firstfault/analyze/read/wrappers.toml) give the message, the host and the time. A note reports rows that cannot be read, and an export with no known message.
- **Kernel and monitor logs**, with the host's name in the path or on each line. Take them with `dmesg --time-format iso` or `journalctl -k -o short-iso`, whose dates name their zone.
- **Flight Recorder dumps**, as pickles or JSON, with the rank at the end of the name, as in `trace_12`. A pickle cannot run code here.
- **The output of `ncclras`**, as text or JSON, taken while the job hangs, and that of `kubectl get events` or `kubectl get pods`.
- **The folder that `firstfault run` leaves.**

Run jobs with `NCCL_DEBUG=INFO`, whose lines tie addresses and GPUs to ranks. With `TORCH_NCCL_ENABLE_TIMING=1`, dumps also show a GPU that never started an operation.

Folders are searched recursively, and gzip is read. Empty, damaged, binary and UTF-16 files and archives are listed as skipped. Hidden files and test sets' answer keys (`expect.json`, `fault_injection.log`) are never opened.

If the files cover several runs, only one is judged, and the report lists what it left out. That run is the last in a file, the highest `slurm-N.out`, an array's highest task (if a rank speaks in two, unless they are nodes that restarted together), the last job's folders under torchrun's `--log-dir` (if a rank speaks in two), or the last of torchrun's own starts that logged a step. If nodes differ in their highest `attempt_N`, each one's last is read. A log that ended before another of the same host began, such as that of `kubectl logs --previous`, is left out, unless the job's last steps were before that restart. In the agents' folders, so is each log from before the latest `job-*.began`. Without that file, it takes logged steps to leave out a rank that the last job lacks, and its host is a lead at most. Dumps count if they end within ten minutes of the median dump, or in the same operation as one that does.

### Lines about other jobs

kubectl's lists, slurmctld.log and Ray's notices cover other jobs too. The job's hosts are first made out from the other files, and each such line is then placed.

| The line is about | It is |
|---|---|
| One of the job's hosts, or its Slurm job number | Evidence |
| A pod that is named like the job's, while some rank may have no known host | Evidence |
| A pod that has since been started with the rest of the job, or an evicted one that went on to time out | Left out |
| Another host, when the job's own are all known | Left out |
| A host that may or may not be the job's | A lead, which is quoted in the notes and convicts nobody |

When every rank's host is known, a kernel log of a differently named machine is such a lead too. To tie a node's kernel log to a pod, name the file after the pod.

### How files become a verdict

The files become an evidence bundle and go through the live rules and verifier. In place of probes, these rules use the ranks' errors.

| Rule | Whom it names |
|---|---|
| `silent_host` | A host whose logs all stop at the last step, and on which others timed out. A log may have been cut, so a peer must name the host, or two of its ranks' files must stop at that step, or only its dumps must be missing |
| `unreachable_host`, `dead_path` | The host that several others failed to reach, or else both ends as ambiguous |
| `lost_peer` | The host that several others lost first, if it noticed nothing itself |
| `no_last_words` | The ranks that others waited on and that said nothing, if nothing else explains the failure |
| `failed_together` | As ambiguous, a few hosts that ended by different errors of their own |
| `unproven_record` | As candidates or leads, hosts whose errors cannot be tied to this failure |

A host is named only for a fault of its own that it did not go on from, an error that names its rank, a rank that never arrived, or a silence that other evidence bears out. Otherwise it is a *candidate*. Hosts that are not seen to have waited join the candidates, and all become leads if that leaves no host out, or if the candidates waited like the rest.

- **Order.** Timestamps never decide who failed first. Within one process, line order does, so an exception that follows a time-out is a victim's. An error is ignored if the job trained on after it, if its rank went on to wait like the rest, if it follows an order to stop, or if it names no rank and all its host's ranks ended in other ways.
- **Errors on several hosts** convict none of them, however they are worded. A hardware record or a scheduler's report that every host has names nobody, and one that three or more have is ambiguous if they are most of the job. A GPU's memory error yields to a fault on another host. So does an exception that a dead host could cause, such as `EOFError` or a library's own. If nobody timed out, such an exception is ambiguous beside a host whose log just stops.
- **The first to give up a wait** looks like a culprit, since the rest then lose it. So a host is a candidate at most if it exited without showing a fault, or if its exception, or any line between its last step and its end, tells of a time-out, a hang or a lost peer. So it is if its exception names another host's rank. Whatever the words, so it is if it stood still for over two of its steps and then raised, unless all other hosts were waiting by then or the error is one that only Python or the system raises, such as `KeyError`. With no dated step of its own, a `RuntimeError` or a script's own class that tells no cause is such an exception, unless all other hosts timed out. One that is raised within two steps is too, if another host was later than that.
- **A failure to reach a host** names nobody if several hosts have that address. The host is a candidate at most if its name could not be looked up, if its accusers began only after the last step, or if it had itself lost a host that said nothing.
- **"Not to blame"** lists only a host that is seen to have waited, and has no fault of its own.
- **A SIGKILL** with no record of a lack of memory may be a monitor's. Its host is a candidate at most if it or another host had stood still for two steps and 15 s more, if another host never came, or if a monitor's line tells of a wait.
- **Silence** counts only in a file that was read whole. If a rank's log is missing, empty, cut before the last step or only a launcher's last lines, and it left no dump, its host is a candidate at most. If the log could not be read, or Ray has folded the errors (set `RAY_DEDUP_LOGS=0`), nobody is named, and the verdict says which file.
- **A kernel log** reaches back to boot, so a record counts by itself only if it names a rank's process. Otherwise it must be dated between the last step and a minute after the stall, or other evidence must point at its host. A program's own stamp outweighs a collector's. Hosts' clocks are first lined up by the last step, or by the wait that timed out. An undated record from the first five minutes of uptime is of the boot. If the host waited like the rest, a date that names no zone gives only a lead. So does an undated record above its own rank's time-out, unless a line shows that one run printed both.
- **A record of an earlier boot** is left out, unless its date is the failure's or its host vanished. It is known by a later boot in its file, by a name such as `dmesg.0` or `previous-boot.log`, or as the firmware's report at boot.
- **A shared file system** that a host had lost explains its hang or its I/O error. The host is then a lead.
- **An unproven record**, such as an unknown Xid, is quoted in the notes, and is a lead if nothing else is.

### What other programs say of a node

These show `origin` at most.

| Source | Line | Verdict |
|---|---|---|
| Slurm, ssh, Kubernetes | A launch failed on a node, or a pod was evicted | That host. Ambiguous, if ssh could not look up its name. Nobody, if the launch failed on most hosts |
| pyxis, Apptainer, Slurm | The container or command did not start | That host, if another is seen to get further, and a lead if not. Nobody, if it failed on most hosts |
| Slurm | It ended a job for a lost node | That host, even minutes after it fell silent |
| torchrun | It was told to stop on a few hosts, and the rest lost them | Ambiguous |
| Horovod, Ray Train | A rank never arrived | Its host. Ambiguous for several ranks. Nobody, if every host is missed |
| NCCL, Gloo | A message had the wrong size | Ambiguous, since either end may be wrong |
| NCCL | A host has fewer adapters, and the job never stepped | Ambiguous |
| NCCL | The driver, multicast memory or IMEX does not work | That host, as for any error of its own |
| NCCL | Mismatched versions | The hosts whose version differs from most hosts', by their reports or start-up lines. Failing that, the two hosts that a report names are candidates |
| NCCL's RAS | A process is missing or dead | Its host, unless that host told of a wait. Ambiguous for several hosts, or at a time limit. If half the hosts or more are missing, those that answered are candidates |
| NCCL's RAS | A rank has launched fewer operations | Ambiguous, since a running job's counts differ too |
| Megatron | A rerun on the same GPU gave another result | That host. Ambiguous if its replica spans hosts, since any stage may have erred |
| Megatron | A rerun gave the same result | A lead, since it may be the data |
| Megatron | The next job's rerun on another GPU differs | The earlier job's host, if its log is among the files. Never the host that prints this |
