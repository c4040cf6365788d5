# Virtual time, the oracle and the fuzzer

## One meaning for each fault

Two harnesses run the same scenario files. With a copy of the faults in each, a scenario could pass
in one and mean something else in the other, and the fuzzer's results would say nothing about real
processes. So the injector (when, whom) and the physical model (what) are pure, and both harnesses
only carry out their output. The shells still differ, and that did bite once: after an agent's
restart, the virtual shell told it only of ranks that were alive, where the real one reports every
rank that has left a trace. A rank that died in between read as "lost to a reboot", which gave a wrong
verdict that no real agent would have caused. The virtual shell now adopts as the real one does.

## True happens-before

The oracle must say whether a symptom happened before a fault, with no help from the rules' own
clock. Options:

| Option | Cost | Verdict |
|---|---|---|
| True time | none | Too strict alone: it also rejects a symptom that was earlier but concurrent, which no evidence could show. The checker uses it for real processes, where there is nothing better |
| A vector clock on every message | 96 KiB a message at 24,576 ranks | Not tried: a step there is hundreds of thousands of messages |
| Log deliveries, and search backward from the fault | One tuple a message, only between the first symptom and the last fault | Chosen. No other message can lie on a path from a symptom to a fault, so a run with one fault logs nothing |

## What the oracle got wrong

- It called a wait false when the awaited rank had completed its send. Behind a dead switch the send
  completes and the message never arrives, so the wait is real. It now asks the network.
- It judged a wait by the ranks' state when the verdict appeared, and let a waiter off if that had
  since changed view. Once sitting out was on by default, nearly every waiter had, and the check was
  empty. The planted false wait stopped being caught, which is how we knew. It now keeps the ranks'
  state at every regroup.

## What the fuzzer got wrong

Of the failures in the first batches, more were the simulator's than the system's:

- A job-wide `raise` during a restart met only the ranks that existed at that instant, so one host
  threw alone and was rightly blamed. A storage stall likewise stopped late starters a step before
  the rest. Both now meet every rank at one step.
- `stale_rejoin` fired on a host whose ranks had not been replaced, so its forged fault was a
  believable lie from a host in good standing. Only fenced ranks are zombies now.
- Drawing a dead path looped for ever on a job in which no two hosts talk directly.
- Storms never began when a full restart killed every rank before one logged a symptom.

The system's, in the same batches: a rank that hung while a full restart loaded was never named, so
the job restarted again and again; and the checkpoint store took a zombie's write when the one rank
that showed it new views was dead. A later batch found a refill that moved a host from under a
replica which it did not restart. All three are in `tests/virtual/test_regressions.py`.

## Speed

We expected the heap to dominate. Sampling a run of 500 hosts and 4,000 ranks gave a flat profile: 40%
in the simulated ranks, 34% in the virtual shell, 9% in agents and 4% in coordinators, with no function
over 9%. Sending events that are due now past the heap, and reading the clock once a delivery, took 20
simulated seconds from 20.9 to 17.7 CPU seconds (one run each, on a busy machine). Going much further
would mean faking collectives instead of passing their messages, and the oracle's truth is those
messages, so we stopped. The fuzzer gets its rate from small jobs, and from ending a run once the whole
job has trained for longer than any fault could hide.

## The checks in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### The checks

Each violation begins with its check's name.

| Check | Fails when |
|---|---|
| `durability` | An acknowledged event is missing or changed |
| `blame`, `causality` | A verdict names a host that had not stopped, calls ranks stuck that only waited for another's storage, or offers a root for an earlier symptom. A provisional verdict may name an outage of 3 s or a stop of 10 s, and any other needs the stall limit |
| `fault` | A verdict, a record or a diagnosis calls a sound host broken |
| `stuck` | A verdict calls the job stuck, though it has not just gone the stall limit with no step |
| `early`, `page` | A provisional verdict gets a plan or a page before the stall limit |
| `replay` | A bundle gives different bytes |
| `ledger`, `epochs`, `quorum` | Coordinators differ on a slot, an epoch has two plans, or a minority decides |
| `scope`, `restarts` | A plan touches an independent replica, or ranks start twice or without a plan |
| `fencing` | A replaced rank's act is accepted |
| `work`, `state` | A process repeats a step's passes, or its state differs from a recomputation that trains each batch once |
| `batches` | With `dp` replicas present, a step is short or long though none was lost in it |
| `dropped` | A replica that had not stopped sits out or is restarted, or the job rolls back though enough could train on |
| `aside` | A sound host is left set aside |
| `tries` | A broken host is given another place, or two more if its fault `hides` |
| `moves` | A host changes state in a way that the table does not allow |
| `status` | `status` is wrong about whether the job moves (virtual time only) |
| `deadline` | A host is named after more than 60 s (on real processes, and in fuzzing) |
| `traffic`, `triggers`, `expect`, `trouble` | The run did too little, a fault never fired, `[expect]` is not met, or a process crashed unprovoked |

In virtual time, an independent oracle also checks every link of every verdict against the messages that were delivered.

### Fuzzing

```sh
firstfault sim fuzz --runs 1000 --seed 5000 --out failures
firstfault sim run failures/attribution-5017.toml --virtual --out /tmp/5017
```

The fuzzer uses every core, or `--jobs`. It saves each failure as a shrunk scenario, since seeds change their meaning.

| `--mode` | Draws | Also requires |
|---|---|---|
| `attribution` | One of 15 classes of incident, with up to 3 decoys | The exact answer, in time |
| `everything` | 2 to 6 overlapping faults of any kind | Every replica trains again |
| `planned` | A fault in the middle of an operator's work | The work is done, and every replica trains |
| `switch` | A rack's or a pod's outage, and what looks like one | |
| `standby` | A second fault as a standby or the other replicas take over | Standbys too train again |
| `outage` | One long outage that ends inside the time-out | No needless rollback |
| `hidden` | A broken host that passes its tests, or a dead path, then a fault that needs every spare | The job ends whole |
| `storage` | One rank that waits for a file, with up to 3 decoys | A verdict in time that names nobody |
| `harmless` | Ten minutes on 32 hosts, with 7 disturbances | No verdict and no plan |
| `healthy` | No fault | No plan, and no host named |
| `brief` | The `attribution` classes on 24,576 ranks | The exact answer, in time |

It also requires:

| Check | That |
|---|---|
| `liveness` | The job trains at the end |
| `held` | It needs no operator before three like failures |
| `swap` | A possible swap comes within `resync_s` and a minute |
| `deadline` | The host is named within 60 s of when a rank stops. A job's own error or a wait for storage needs no name. The clock stops for no quorum, held-back evidence, shared pauses, loading, or an earlier fault's verdict on that host |
| `harm` | The run reaches each step no later than under `observe_only`, with as many replica-steps. If a replica stopped, each plan earns one recovery, each sit-out one regroup and copy of the weights, and each lost share its time |

`tests/virtual/test_strict.py` asks for what these excuse, and is expected to fail.

### What a run leaves

`DIR/history.jsonl` holds everything observed. `bundles/N/` holds each verdict for `firstfault replay`, and `machine/` holds real processes' disks and logs. `outcome.json` sums the run up, in seconds from the first step:

| Key | Holds |
|---|---|
| `verdicts` | For each, its `claim` and `switches`, how it `closed`, when one of its hosts was shown to be broken (`fault_at_s`), the time `after_s` its fault, its `lost_s`, the faults whose records it `cites`, and the faults that each root `explains` |
| `plans` | For each, its replicas, and `rejoined_at_s` |
| `steps_at_s`, `step_members`, `step_batches` | Each step's time, replicas (up to `dp`), and batches or microbatches |
| `cost` | `lost_s`, `replica_steps_dropped`, `needless_sit_outs`, `innocent_hosts`, `normal_step_s`, `overhead_s`, and `wrong_steps`, which hold a wrong number at the end. `goodput`, `overhead`, and `step_parts_s`, the parts of a healthy step |
| `events` | How many were `offered`, `acknowledged` and `lost` |
| `final` | The `replicas` and `hosts` that train at the end, `state_ok`, and the hosts that are `aside` until an operator acts |
| `violations` | Every failed check |

**Lost time** (`cost.lost_s`) is how much later the survivors reach a step than with no fault, redone work and the rejoin included. Dropping a slow replica can make it negative. Real processes' overhead on undisturbed steps is subtracted. With over 256 ranks and uneven passes, it can be off by most of a step.

**Goodput** is the batches in the final state, over those that the job trains in that time with no fault and no checking. It subtracts no overhead, leaves spares out, and charges patrols and checkpoints at a real job's rates. **Overhead** is the share of a healthy run that goes to votes, checks and repeated batches.
