# An honest simulator

## The problem

Every full-size figure comes from simulated ranks. They paid three costs: 0.7 s to form a group, 0.24 s to sum and
0.12 s for a joiner's weights. All three were NCCL's at line rate. They checked their numbers only in scenarios that
had wrong ones, and `cost.overhead` added a guess of 0.06% for the reading. A review found that the shipped path sent
gradients over Gloo. So we read the shipped code for everything else that a rank pays.

## What a real rank paid

The rank has 6 GB each of gradients and weights, 44 GB of state and 10 s steps. *N* is the number of replicas.

| Cost | Charged before | The shipped code | From |
|---|---|---|---|
| The sum over Gloo, beyond NCCL's | 0 | 1.64 + 0.028 N s a step | Measured CPU time, over four threads |
| Forming a group | 0.7 s | 0.7 + 0.0011 N s | Measured: NCCL, and two Gloo meshes |
| Gathering reports and own state | 0 | 0.002 + 0.00012 N s a step | Measured |
| Sketches, and the weights' hash | 0.006 s, on paper | 0.1 s a step | Estimated: the hash made 34 passes and each sketch 9, or 310 GB |
| A digest of the whole state | 0 | 1.8 s, three times a rejoin and twice a patrol | Estimated: it crossed to the host |
| A joiner's weights; its whole state | 0.12 s; 0.88 s | 0.96 s; 7 s | Estimated: eight ranks share the host's one address |
| Lending weights for a warm-up | 0 | 1.7 s, which held the update if it came late in a step | Measured rate of a copy into fresh memory |
| A checkpoint | 0 | 12.6 s every 100 steps | The same rate |
| A return from sitting out | 0 | Two passes for everyone | The driver's own rules |

## The worse figures

`firstfault bench job --size model --mix 20 --runs 6 --virtual --seed 1` is six replicas that pay what 1,024 would.
With Gloo, a step took 40.2 s and goodput was 24.5%, so the rest were measured with the sum on NCCL.

| | As published | With those rows |
|---|---|---|
| Lost time for dead GPUs, hosts and ports: mean, worst | 0.17 to 0.37 s; a p99 of 1.1 to 2.1 s | 6.5 s, 9.7 s (11 faults) |
| A hang; a planned move; a slow link | 0.57 s for the first | 6.4 s; 5.9 s; 8.0 s (two each) |
| A wait for storage that ends; wrong numbers | Not measured | 29.7 s; 31.5 s (one each) |
| Overhead of healthy steps | 0.9% | 4.55% |
| Goodput at five faults an hour | Not measured | 94.2% |

We had expected the regroup to be the largest part of a fault. It was the rejoin: 5.9 s of each, of which 4.9 s
were digests. A four-second freeze would have cost the job over 20 s, which is far worse than doing nothing. No
test had seen that, since the simulated rank never asked for the repeat.

## Playing the checks in every run

| Option | Why it lost, or won |
|---|---|
| Charge them on paper | It is what hid the hold on a return. Nor would a coordinator ever meet a patrol in a test |
| Ask for the same repeats by a rule of the simulator's own | A second copy of the rules, which would drift |
| Send every twin's report to every twin, and review it in each rank | 131,072 reviews of 1,024 rows in each step |
| Let equal reports travel as one, with a bitmap, and share one review in each process | Taken. Sound gradients are drawn with one norm and one peak, so a calm step has one report. It is the real review, and the compression loses nothing |

The first run at 131,072 ranks never took a step. Step 0 is a multiple of 240, so it was a patrol, in which every
report differs. Calibration now counts as a part of starting.

The witness is charged and not played: a new process is a member of its first step, and goodput takes one batch off.

## A cheaper twin

Lost time is held against the same scenario with no fault. Over half of a virtual run's CPU went to that twin, and
nearly all of it to heartbeats. A healthy job needs no agent, so the twin now ends them after its first step.

## What each row gained

The real costs were then brought down, and the rows followed. `python -m experiments.policies.earlier_costs` puts one
old row back at a time. Each line is five dead GPUs, so its goodput is that of five such faults an hour.

| With | Lost time, s | Overhead | Goodput |
|---|---|---|---|
| All as shipped | 0.15 | 0.74% | 99.23% |
| Gloo meshes at each regroup | 0.37 | 0.74% | 99.20% |
| Every twin's report to every twin | 0.15 | 1.88% | 98.09% |
| Sketches and hashes in many passes | 0.15 | 1.56% | 98.41% |
| Digests on the host, though only one for a rejoin | 1.93 | 0.90% | 98.67% |
| One replica saves | 0.15 | 0.73% | 98.00% |
| Not built: a copy over each rank's own port | 0.15 | 0.74% | 99.23% |

Three changes were to the protocol, and have no row. A patrol of one pass saves 0.4% of the time. A witness in place of
the hold saves two passes at each return. Hiding a joiner's copy took a dead GPU from 1.35 s to 0.07 s, after which a quicker
copy would gain nothing here. It would in a planned move, and in a job of under eight replicas, which still wait for the weights.

The overhead misses its target of 0.7%. Its floor is the patrol's 0.41%. The rest is 0.16% for sketches and the hash, 0.10% for reports and
the vote, and 0.08% for false alarms. `cost.overhead` leaves out a checkpoint's stall, which an unchanged script has too, and goodput
counts it. The 4.55% above included it, as 1.4%.

## What the true copy uncovered

With a joiner's copy at its real length, `firstfault report` showed 0 s lost where the harness saw the weights' whole time. A replica
that copies is recorded as healed during its first step, and that record closed the charge before the others had waited for it. The
charge now runs to the end of that step. The old 0.12 s had been inside the test's tolerance.
