# Timing 0.4.0 beside earlier commits

The manual's figures beside torchft and for `analyze` were of 0.2.0, and 0.4.0 had never run beside the first working commit. Each comparison here had to itself a 32-core AMD EPYC virtual machine, with no warm-up. Every run is listed, in seconds unless a row says otherwise.

## The main job, in turns with 0.3.0

`firstfault sim run scenarios/tessellate.toml`, which is the same file in both commits. The rows in bold come from `steps_at_s`, as in the next section, with 10 s steps.

| | d7f24419 | 133bb796 |
|---|---|---|
| Every check held | **No**, yes, yes | Yes, yes, yes |
| The dead GPU is named | 0.47, 0.13, 0.14 | 0.27, 0.10, 0.12 |
| The dead host | 53.9, 48.4, 48.2 | 50.7, 3.8, 4.7 |
| The hang | 56.3, 50.1, 49.0 | 12.7, 10.9, 13.6 |
| The dead host's plan, after the fault | 61.8, 51.5, 51.2 | 60.4, 50.7, 50.8 |
| The hang's plan | 56.3, 51.6, 50.6 | 50.4, 50.4, 50.7 |
| **Steps trained** | 27, 37, 35 | 35, 39, 38 |
| **A step before the first fault, median** | 12.15, 10.66, 10.72 | 10.25, 10.06, 10.10 |
| **The longest step** | 66.7, 14.0, 15.3 | 17.5, 12.0, 16.6 |
| **Behind nominal** | 133.8, 39.5, 52.0 | 55.5, 17.0, 26.7 |
| Lost time, as each prints it | 117.1, 17.2, 31.7 | 53.9, 17.0, 25.7 |
| The calm step from which that is counted | 10.64, 10.62, 10.60 | 10.05, 10.00, 10.03 |
| Replica-steps dropped | 20, 22, 22 | 22, 23, 23 |
| CPU | 9,788, 8,069, 8,579 | 7,368, 7,340, 7,826 |
| Time that the machine's cores waited for their host | 1,920, 6, 276 | 1,488, 3, 22 |

Every run made three plans, blamed no innocent host and lost no acknowledged event. In 0.3.0's failed run, the dead host's plan moved that host alone, where the scenario expects its replica's 16.

0.4.0 names a hang about four times sooner, and in two runs the dead host ten times sooner. Their plans come no sooner. **Its first run named the dead host after 50.7 s, against a target of 6 s.** The cores waited for their host for a tenth of that run, which may be the cause. Its history was not kept.

The steps and lost times show no gain in the product. [Packed ranks now make up lateness](a-packs-turns.md), and a calm step's 0.6 s comes to about 22 s in a run, which is the whole difference behind nominal in the two quieter pairs, within 3 s.

## Beside efce510, on its scenario

Both commits ran `firstfault sim run` on efce510's `scenarios/tessellate.toml`, in turns. It has 24,576 packed ranks, 2 s steps and a 6 s time-out. A GPU dies at 11 s of 75, and 2.4 million events follow.

The commits define lost time differently: efce510 gives the longest gap between steps less a calm one, and 0.4.0 all the lag that a calm step does not explain. So the rows in bold come from `steps_at_s` in outcome.json, alike for both. *Behind nominal* is the last step's time less 2 s for each step since the first.

| | efce510 | 88985dd4 |
|---|---|---|
| Every check held | Yes, yes, **no** | Yes, yes, yes |
| The verdict and its plan | 0.121, 0.115, never | 0.135, 0.101, 0.182 |
| The replica trains again, after the plan | 20.3, 19.9, never | 22.2, 24.1, 21.7 |
| **Steps trained** | 36, 37, 6 | 26, 25, 26 |
| **A step before the fault, median** | 2.00, 2.00, 2.06 | 2.48, 2.47, 2.36 |
| **The longest step** | 4.6, 4.5, never ended | 6.8, 6.1, 5.6 |
| **Behind nominal** | 3.7, 3.2, stopped for good | 25.1, 25.8, 25.0 |
| Lost time, as each prints it | 2.6, 2.5, none | 13.3, 14.9, 15.8 |
| Acknowledged events lost, of 2.5 million | 0, 0, 0 | 0, 0, 0 |
| CPU | 1,798, 1,771, 1,874 | 2,286, 2,297, 2,312 |
| Time that the machine's cores waited for their host | 42, 7, 2 | 9, 5, 3 |

efce510's third run gave no verdict and never trained again, as [two of three did before](speed-of-the-first-release.md#packed-on-one-machine).

**0.4.0 passes where efce510 does not, and is much slower here.** It trains 30% fewer steps on 29% more CPU, although its packed ranks [make up some lateness](a-packs-turns.md) and efce510's do not. Its steps are late before the fault too, so the storm is not the only cause.
The likely one is that 32 cores no longer carry this many ranks at a step every 2 s: in virtual time, with four replicas, the same fault loses 0.02 s where efce510 loses 1.03 s. These runs were not profiled, but [a slice later was](why-the-first-scenario-is-slower.md).

## `analyze`, beside 0.3.0

`python -m benchmarks.analyze_dumps` and `analyze_logs`, in turns. Every run named the right rank or host.

| | d7f24419 | 4b3de853 |
|---|---|---|
| 24,576 dumps, each a median of three | 0.97, 1.05, 1.06 | 1.01, 1.05, 1.03 |
| The same on one core | 3.50, 3.80, 3.67 | 3.64, 3.83, 3.61 |
| 27,648 logs | 7.0, 6.8, 7.3 | 6.6, 7.4, 7.1 |
| 400,000 lines of a failed job, CPU | 2.00, 1.99, 2.02 | 2.01, 2.09, 2.01 |
| 400,000 errors, CPU | 2.47, 2.49, 3.26 | 2.57, 2.55, 2.53 |
| The same with no two alike, CPU | 3.20, 3.30, 4.03 | 3.29, 3.28, 3.29 |

The two are alike. The manual had 4.7 s for the 27,648 logs, from 0.2.0 or earlier, and that commit was not timed again. Nor was nvidia-resiliency-ext: pip found no 0.6.0 for this Python 3.11.

## Beside torchft, with 1.56 GB of state

`benchmarks/torchft/compare.py VENV --replicas 3 --idle 1 --steps 4 --layers 31 --timeout 10`, with PyTorch 2.13.

| | firstfault at 4b3de853 | torchft 0.2.0 |
|---|---|---|
| A step | 1.68, 1.71, 1.59 | 1.75, 1.69, 1.77 |
| Its CPU | 1.34, 1.64, 1.39 | 1.00, 0.89, 0.99 |
| The stall at the kill | −0.13, 0.00, −0.04 | 1.07, 1.63, 12.13 |
| The pause at the rejoin | 0.31, 0.62, 0.41 | 0.58, 1.14, 0.11 |
| Lost | −0.77, 1.03, 0.35 | 1.73, 3.32, 12.39 |
| Back | 12.6, 14.2, 12.6 | 9.2, 10.0, 14.4 |
| Peak memory, GiB | 3.61, 3.53, 3.60 | 2.74, 2.74, 2.74 |

**These were not in turns.** torchft's three runs in turns with ours never finished, and were stopped after about two minutes. The script's header installed no numpy, and without it torchft's rejoin fails for ever with "Numpy is not available". The header is mended, and torchft ran three times a few minutes later, on another machine of the same kind.

torchft's figures are near those beside 0.2.0. Ours are worse than 0.2.0's: the replica is back in 12.6 s where it took 9.9, and a rank holds 3.60 GiB where it held 3.07.
