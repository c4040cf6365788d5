# Weak evidence in collected logs gives a lead

## The problem

Five known issues had one cause: `analyze` named a host on evidence that a sound host can leave too.
It named a log that was cut, a waiter that raised `RuntimeError`, an old kernel record whose zone
moved it to the stall, and an earlier run's error. And `ambiguous` could list a waiter and leave the
culprit out. Each earlier patch had moved the error to another job with the same files.

## What we chose

Three facts are now graded as leads before the rules see them: a silence that nothing bears out, a
record that may be old, and an undated exception that tells no cause. After the rules, one step
(`judge/leads.py`) asks whether a list of candidates is complete. It is if every other host is seen
to have waited, and some candidate is not. Beside a host that may have given up a wait, a lost
connection is no alibi, since a slow host loses its peer too. It takes a time-out, or a loss at once.

| Of 1,720 generated incidents (`--runs 40 --first-seed 740000`) | Before | After |
|---|---|---|
| Exact | 1,419 | 1,507 |
| The culprit is listed first | 110 | 131 |
| It is listed later | 58 | 56 |
| It is not listed, and nobody is named | 9 | 10 |
| Ambiguous without the culprit | 2 | 0 |
| Ambiguous, with no host at fault | 122 | 16 |

Eighteen names were given up, and each of those culprits is the first lead. Exact answers rose because
a bystander's harmless record, or a lost file system, now names nobody. Two rules were mended after a
first run on these seeds: the order of leads after a refuted result, and a job that ran out of time.
The 16 are waiters that a monitor killed. A hung rank that it killed leaves the same files.

## Options for a log that just stops

| Option | Result |
|---|---|
| Name it, as before | A cut log names a sound host |
| Never name it | Loses the field incident `silent-host`, whose two ranks' files stop at one step |
| Name nobody, and give it as a lead | True of every job. But the reported incident `torch-216-dead-host` has the very files of the cut log, and accepts only an answer that lists the host |
| **Name it if a peer, a second file or a missing dump bears it out. Otherwise it is the only candidate** | Chosen. It is false only if a log is cut and the real fault leaves no trace too, which the manual's limits state |

## Options for a record with no zone

`dmesg -T` names no zone, and a GPU that dies in a collective leaves its ranks to time out like the
rest. So this costs a name in a common case: the shared incident `amd-gpu-fault` is now a first lead.
We looked for a line that would tie the zone. A log that reaches back to boot does not, since a GPU
can be reset and used again. The manual now asks for `--time-format iso`, which keeps the name.

## Wrong guesses

- Every undated `RuntimeError` as a lead. That lost `pals-rank-fails`, whose error is a driver's.
  An error that speaks of tensors, data or a device is still proof.
- A lost connection as no alibi at all. That lost an incident in which all peers lost the host 3 s
  after it raised, two minutes into an evaluation. The allowance is 2 s and a tenth of the wait.
- Timing a kill by another host's steps as loosely as an exception. A rank killed 10 s after the last
  step became a lead, and a pod whose lines were only joined out of order became the candidate.
- "Steps after any error show a restart", for an array's tasks. A caught error has steps after it too.
  Only exits as the sign lost restarts that log none, so a peer's loss counts as well.

## What could be decided after all

An odd NCCL version that one host reports in a small group is named by the version that each host
announces at start-up. A row of JSON with no level is a record if its file is a kernel's log. A host
that has yet to speak, beside one that its peers failed to reach, is a lead and no longer a candidate.
The rest are in `tests/analyze/test_look_alikes.py`, each with both jobs.
