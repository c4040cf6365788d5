# Noise on sound hosts

## The problem

About one new kind of noise in five fooled `analyze`, and each had been fixed by a pattern of its
own. That could not end, since any program may print a traceback into a job's output.

## How we knew

Six sets, all model-labelled, each scored before the code was changed for it. The first two were
written before the reader's code was looked at again. A *kind* is one noise or one fault, tried in
several arrangements. It is missed if any of them is.

| Set | Incidents | Right at first | Named an innocent | Kinds missed | Right now |
|---|---|---|---|---|---|
| Real: 10 faults in three torchrun launchers over Gloo, with caught errors on both sound hosts | 50 | 17 | 32 | 9 of 10 | 50 |
| Written to public formats, where victims time out | 151 | 141 | 6 | 7 of 60 | 150 |
| Noise crossed with five ways for victims to end | 380 | 275 | 69 | 18 of 23 | 374 |
| More noise, other runs' files and monitors' logs | 176 | 155 | 19 | 9 of 26 | 175 |
| More noise, five endings | 160 | 160 | 0 | 0 of 20 | 160 |
| Real: 4 faults under DDP, `@record`, `--tee` and `--log-dir` | 20 | 17 | 1 | 3 of 4 | 20 |

In 7 of the first real set the files cannot name the host, so the ranks alone, or nobody, is right.
A fifth job of the last set, a hang, lost its port before it began. Run after the fixes, it was right.

The written set hid what the real one showed. Our own incidents nearly all ended in time-outs, and
a time-out was the only thing that cleared a host of an error that named no rank. Real Gloo victims
lose a connection within milliseconds. So the noise was never the weak side: its crossing with the
victims' endings was, and `tests/analyze/test_noise.py` now crosses the two.

## What changed

| Change | Gain |
|---|---|
| An error that names no rank is no rank's last if all of its host's ranks ended otherwise, and doubtful if some did | 32 innocents to 0 in the first real set |
| Errors are ranked by what attests them: a reported exit, a traceback alone, a mention. Beside a higher one, a lower one counts only if it is the same error. This replaced the two kinds of "aside" | With the next row and three smaller changes, 275 to 365 of 380 |
| A launcher's order to stop is for its own host. Only the scheduler's is for the whole file | The 29 weaker answers of that set |
| A log that had ended before a later one of the same host or rank began is of another run. Between strangers the gap must exceed any time zone | 8 innocents to 0 |
| A driver's undated record, outside the job's output, needs other evidence | 8 innocents to 0, with NHC's dates |
| torchrun's random folder is no host's name | The last set's invented hosts |
| Gloo retires a collective that timed out. If members gave it different names, it is still pending | The real mismatch |

The price of the ranking is a second fault whose launcher never reported it, which is not named.

Two of these were wrong at first. A log that ended by quoting an old Xid looked like an old run, so
the latest stamp in it now counts. And an undated CUDA error that was all of a host's output was
taken for a monitor's record.

Still wrong: a rank's caught traceback, or a plug-in's failure with no later start-up line, is a
lead when every rank timed out (6 incidents, ambiguous). So is an RDMA adapter's port that goes down
at the stall when NCCL did not list its adapters (1).

An application's Xid that named a rank's process was firm, so it convicted that host although every
host had raised the same exception. Such an Xid ends no process, and now counts only where other evidence
points at the same host.

## Addresses

A line with an address of its own had no form, so 400,000 such lines took twice as long as in the
first release. Masking addresses with a regex was rejected on paper, since it costs every line about
what the patterns do. A line that misses is now looked up again with `a` to `f` as zeros too, and
the text between its addresses is compared. The form is kept only if the patterns read the line
alike with addresses of digits and of letters.

| CPU seconds, three interleaved runs on a busy machine | 714818e | Before | Now |
|---|---|---|---|
| `analyze` | 4.9 to 6.1 | 8.3 to 10.7 | 2.5 to 2.7 |
| `classify --json` | 4.0 to 5.5 | 4.3 to 6.2 | 1.4 to 1.7 |
| 24,576 dumps | | 3.1 to 3.3 | 2.9 to 3.8 |

## The seven rules for a dead job

Sharing them had been rejected by reading. This time each was swapped for its nearest live rule, on
the bundles of 179 incidents. The table counts changed verdicts.

| Rule | Left out | Swapped | For |
|---|---|---|---|
| `silent_host` | 2 | 2 | `silent_hosts` |
| `left_behind` | 0 | 7 | `inside_operations` |
| `failed_link` | 3 | 3 | `cuts` |
| `lost_peer` | 2 | 2 | `unseen_hosts` |
| `no_last_words` | 19 | 19 | `unseen_hosts` |
| `unproven_record` | 1 | | none |
| `no_root` | 13 | 13 | `no_root` |

A swap recovers nothing. The live rules ask for probes, their ages and the names of those who miss a
heartbeat, and no file holds these. `left_behind` is for a stream that stops while nobody yet waits
on it, which is in the dumps' own tests and not in these incidents. So all seven stay.
