# The main job, the audit and the fuzzer on the fixed code

## The main job

`scenarios/tessellate.toml` ran four times, packed on one 32-core machine, without TLS.

| Commit | Cores | Verdicts, s | Result |
|---|---|---|---|
| `905bcab` | All | 0.11, 50.5, 50.3 | Passed. None of 7.4 million events was lost |
| `63cdf59` | 26, shared with other tests | 1.9, 64, 128 | **Failed.** Each root was right and no event was lost. But there were four plans, only the roots were swapped, and 191 replicas trained at the end |
| `2a4fd9a`, with the same source | All | 0.15, 50.4, 50.3 | Passed. None of 7.4 million events was lost |
| `6b3f4a1f`, for 0.3.0 | All | 0.32, 51.6, 50.4 | Passed. None of 7.4 million events was lost. Survivors lost 56.6 s in all, which is not traced |
| `76b38e08`, three runs | All | Up to 190 | [One failed, and one more was late](bugs/verdicts/the-main-jobs-dead-host-is-named-late.md) |

Steps took up to 29 s in the second run, so a lack of CPU is the likely cause. That was not traced, and `905bcab` was not run so.

## The audit

Six clusters ran at `905bcab` with seed 410108, through 1,003 failures, and gave four violations. One was [the check's own mistake](bugs/ledger/the-audit-missed-a-quick-restart.md).
Three came in 20 s for which two separate clusters stood still together, probably on the machine's disk. Two of those were stale answers of `training`, which a view over 5 s old no longer gives.

## The fuzzer

| Commit | Mode | Runs | Failed |
|---|---|---|---|
| `905bcab` | `attribution`, from 410000000 | 3,395 | 5: two late, one with a second verdict, one with a third plan, one needless sit-out |
| `905bcab` | `everything`, from 411000000 | 1,501 | 8: six late, and two mistakes of the checker |
| `dbfd807` | `attribution`, from 413000000 | 577 | None |
| `dbfd807` | `everything`, from 414000000 | 288 | 4, all late |

No run named an innocent host. Each batch was stopped early, and the runs then in hand are not counted. The failures are in `tests/virtual/known-wrong/`, where each file
says whether its cause is known. 411001000 is left out, as another hang behind a storage stall. `everything` 62000053 is late too, after 109 s, and is in no test.

Later batches ran before the last fixes of 0.3.0, and [the manual](../docs/accuracy.md) has those after them. Each of its six misses is the same at `c8066413`.

| Mode | Runs | Faults | Failed a check | Named an innocent host | Named late |
|---|---|---|---|---|---|
| `attribution` | 537: 291 from 12100000, 246 from 12110000 | 1,330 | 1 | 0 | 0 |
| `everything` | 324: 140 from 12200000, 184 from 12210000 | 1,200 | 4 | 0 | 4 |

These were their misses:

| Seed | What went wrong | Now |
|---|---|---|
| 12110128 | Two hangs were rightly named, and one was then taken for the job's | Fixed |
| 12200073 | Two coordinators restarted while the third was down. A dead port was named after 113 s, since a majority that restarted together [waits for the rest](../docs/ledger.md) | Open |
| 12200084 | A dead path went unnamed for 101 s after another host had rebooted | Fixed |
| 12200092 | A path died as the job loaded for 420 s, and another fault made it load again. It was named once the ranks met. The checker counts 157 s of the second load | Open |
| 12200119 | A GPU died with a late record, and its peer's port was then down for 43 s. It was named after 71 s | [Open](../docs/accuracy.md#inexact-answers) |

Another 548 `everything` runs, from 12300000 and 12310000, had five late verdicts. In 12300292 a mismatch of two members beside a joiner
restarted the whole job, though one replica could train on. That is not traced.

## Seen once

Case run-r9 did not train again within 150 s, once, at `0a243dc` on an overloaded machine. Its output was not kept. 28 further runs, most of them of a copy that shows
the output, all trained again. Four more were cut off before a result. The stand-in that `run` has since 461feed is a suspect, and nothing shows it.
Later, 30 more pauses of 1 to 7 s, with four jobs on three cores for 24 of them, all ended in training. Reading the stand-in for a race found none.
On 0.3.0, 12 more runs of the case on two busy cores all trained again.
Seven more pauses of 4 to 8 s did too, six of them with the sentry paused as well, and three on `0a243dc` itself. They showed [another bug](bugs/verdicts/an-agent-that-spoke-before-it-looked.md).
Case K65 is the expected failure. It keeps the output, should this happen again.
