# The work at the limits, timed beside earlier commits

Each pair ran three times in turns, on a 32-core EPYC that ran nothing else. Every run is here, in order. Figures are seconds.

## Beside 0.4.0

Four benchmarks ran side by side on 8 cores each, with the later commit's `benchmarks/`.

| | `6f59ce0b` | `9b8a96ff` |
|---|---|---|
| `whole_job --hosts 3072`: the verdict | 2.53, 40.0, 1.95 | 0.41, 0.31, 0.27 |
| Its plan | 2.53, 107.4, 1.95 | 0.76, 0.71, 0.86 |
| The slowest acknowledgement | 17.3, 104.8, 8.9 | 0.19, 0.08, 0.09 |
| `coordinator_cost --calm-s 10 --batches 0`: cores for 16,384 hosts | 1.76, 1.56, 1.58 | 1.17, 1.17, 1.12 |
| `overlapping_faults 3072`: the last dead host is named | 18.1, 11.2, 13.9 | 5.8, 5.6, 6.7 |
| The last dead port | 18.2, 11.2, 13.9 | 7.8, 7.4, 6.7 |
| The last hang | 15.6, 12.4, 15.3 | 12.9, 11.8, 11.6 |
| Orders to each host | 26, 25, 25 | 10, 10, 10 |
| `lost_time.py --deep --kind gpu_fatal --moments 10`: mean, worst, in virtual time | 3.33, 3.40 | 1.46, 3.39 |

0.4.0's plan for an error on every rank has two modes, so a single run of it says little. The hangs' ranges overlap, and the worst lost time is as it was.
[The healthy step](many-tensors.md#the-whole-step) was timed in the same way, and is worse in three of seven jobs.

## Beside `efce510`, on its scenario

It has 24,576 ranks on the one machine, 2 s steps, a 6 s time-out and one dead GPU.

| | `efce510` | `def678aa` |
|---|---|---|
| Every check held | No, no, no | Yes, yes, **no** |
| The verdict | 0.13, never, never | 0.12, 0.15, 11.1 |
| Steps trained | 34, 6, 5 | 26, 24, 6 |
| A step before the fault | 2.0, 2.0, 2.4 | 2.5, 2.6, 7.7 |
| Sound hosts named | 0, 0, 0 | 0, 0, **207** |
| CPU | 2,024, 1,875, 1,410 | 2,259, 2,387, 2,189 |
| The machine's cores waited for their host | 238, 8, 1,016 | 15, 50, 1,027 |

The two good runs are like 0.4.0's, so [this scenario](why-the-first-scenario-is-slower.md) has gained nothing. `efce510`'s replica never rejoined in its first run.

**The third run named 207 sound hosts, and restarted their replicas.** It lost no acknowledged event. Its cores were taken from it for a quarter of the time, and a step
outlasted the job's time-out before any fault. That is the likely trigger. Its history was not kept, so it is not shown.

## Starved on purpose

To learn whether that is new, the scenario was held to fewer cores by `taskset`, again three times in turns.

| Sound hosts named | The earlier commit | `88a85550` |
|---|---|---|
| On 14 cores, beside `6f59ce0b` | 3, 16, 9 | Two runs had not ended in 220 s, where 0.4.0's took 116 to 130. Then 18 |
| On 20 cores, beside `a460b0eb` | 4, 0, 0 | 4, 14, 0. In the last, one sound replica sat out |

No run trained more than four steps. **0.4.0 names sound hosts here too,** mostly as `unreachable_host`, and some as `ended_outage`. A starved pack answers no probe for any of its
hosts, whose kernels on real machines would. So part of this may be the simulator's.

**But the later commit did worse in both sets, so a regression is likely, and its cause is not known.** In two of its runs, sound hosts were named before the first step. Our guesses, none tried:
neighbours now share their witnesses, so one starved witness fails for many; each coordinator has one more process; and spares are now under switches in a run of real processes.
