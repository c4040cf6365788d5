# Faults that overlap

`sim fuzz --mode everything` draws two to six faults, most of them set off by a moment of another's
recovery. This is what its failures turned out to be, by kind, and what was changed for each.

## Batches

Each is on seeds that no fix had seen. Runs that were stopped for taking too long are given apart.

| Commit | Mode, first seed | Runs | Failed | Stopped |
|---|---|---|---|---|
| `903aec3` | `everything`, 80000000 | 13,781 | 58: 15 innocents, 12 harm, 11 not training, 9 status, 7 dropped, 4 aside | 13, at 90 s |
| `903aec3` | `outage`, 81000000 | 600 | 0 | 0 |
| `903aec3` | `healthy`, 82000000 | 300 | 0 | 0 |
| `a00057f`, nearly | `everything`, 83000000 | 11,604 | 32: 18 innocents, 8 dropped, 2 status, 2 aside, 1 harm, 1 false link | 7, at 90 s |
| `1853a08` | `everything`, 89000000 | 12,149 | 6: 3 innocents, 2 aside, 1 replica that never rejoined | 5, at 90 s |
| `1853a08` | `outage`, 88000000 | 300 | 1: harm, by 0.6 s | 0 |
| `1853a08` | `healthy`, 87000000 | 600 | 0 | 0 |
| `1853a08` | `harmless`, 86000000 | 40 | 0 | 0 |
| `db9cf05` | `everything`, 91000000 | 10,125 | 7: 6 innocents, 1 status | 12, at 60 s |
| `cec5743` | `everything`, 95000000 | 30,000 | 30: 9 innocents, 8 dropped, 6 harm, 4 status, 1 aside, 1 repeated passes, 1 not training | 0 |
| `cec5743` | `outage`, 93000000 | 400 | 0 | 0 |
| `cec5743` | `healthy`, 94000000 | 600 | 0 | 0 |
| `cec5743` | `harmless`, 92000000 | 144 | 3: harm | 0 |

The last `everything` batch was no better than the two before it, and had 14 failures for harm or a
needless drop where they had none in 22,000 runs. We guessed at a change after `db9cf05`, but all 14
fail there too. So those two batches were lucky, or the cause came just before it. One of the `harmless` failures, seed 92000013, loses a whole step when three
replicas sit out and come back within a third of a second.

An earlier batch of `outage` gave no result, and was thought to hang. It does not: a run costs 10 s
of a core, twice an `everything` run, because it and its twin both last for the whole outage.

## The restart cap held a job that spares could save

A host that mismatches is kept in a full restart if the job cannot do without it. It mismatches
again, three restarts reach no checkpoint, and the job is held. It then stayed held when spares came.

- *Keep such a host only once, and then wait for spares.* The hold would end by itself. But
  `run --max-restarts 3` on one host would give up at the second hang, where torchrun tries again.
- *Count no restart that moves a host.* A bug in the script would then use up the pool.
- **Chosen:** the cap stays, and does not bar the one restart that takes out a root which the last
  restart had to keep. Each such restart needs a try in place before it, so a script's bug costs one
  more spare at most.

## A verdict that outlived its stall

A verdict was closed as resumed only after two calm settle times. A job that took one step and
stalled again never had those, so the old verdict stood for the new stall, and an unchanged script
got nothing more. One that names nobody now closes as soon as every training rank has moved. The
other way round, a verdict on two silent hosts closed as resumed when a third host thawed and the
job's ranks stirred. The job now speaks for an unheard root only after work that needed that root.

## The twin did not have the same faults

Eleven of the twelve failures for harm were the check's. The twin runs under `observe_only`, which
makes no plans, so a fault that a plan sets off never struck it, and a stall that ends with a
verdict ended at another time. The twin's faults are now pinned to the run's times and places.
That left steps which the twin had reached just before a second fault stopped it for good, while
the run was still redoing them. Time in which the twin itself is held up no longer counts as its lead.

The twelfth was real. An unchanged script that had just been restarted onto a dead host waited its
whole time-out, since the cost of a restart was "unknown". It has no work to lose, so it now waits
as long as a restart takes.

## The newest state may be sitting out

If the only replica that trains dies while the other sits out, the job rolled back to its checkpoint,
though the other was only a few steps behind. With checkpoints an hour apart, that is half an hour.

- *Open the new lineage in place, on the replica that sits out.* That is quickest: no save and no
  load. But a lineage then has two ways to begin, and generations, the folder's claims, the fence
  and the checker's recomputed state all assume that every rank of a new lineage has loaded.
- **Chosen:** that replica saves a checkpoint, and an ordinary full restart loads it. It costs a
  save, and its processes' restart, which overlaps with that of the lost replica. For a silent
  root the save happens during the wait that it gets anyway.

The replica is asked while it waits in its next step, so PyTorch's buffers have seen one forward
pass too many. They are put back for the save. Nothing here waits for a replica that is still
frozen, since that may never end; so if it thaws a second after the last trainer dies, its state is
still lost.

## Waits that no check saw

A run is given time for every fault to reach the time-out, so one that waited half an hour for
nothing still passed. It showed only as a run that was too slow to simulate. Reading those found four
waits with one cause: a held verdict was compared with the evidence *as a whole*.

| What had changed since the verdict | So it waited because | Now |
|---|---|---|
| One host of a dark rack was back, and its replica waited on the other's | That host had not trained, so it stayed a root, yet nothing convicted it | A host that was only away drops out once it is heard and unsuspected |
| Another plan had moved one root out | Nothing convicts a host with no place | Only roots that are still in the job must stand |
| A root was back, with a fault of its own | The verdict on its absence stood for any later claim | It does not stand for a record or a mismatch. We tried stalls too, and a rack's backlog of reports then named a sound host |
| A slow start had outlasted its allowance | The verdict still said "starting" | The present claim decides |

The fuzzer now fails a run in which a swap that costs the others nothing is put off.

## The deadline

1,148 of 51,127 faults missed the 60 s deadline, which this mode counts and does not enforce. Of a
sample of some 300, four in five had no rank to stop: it was still loading, or another fault's plan had
taken it away. The check now leaves that time out. A first version forgave everything before the
last restart, which a review caught. The 72 that were left, sorted by what else was going on:

| Kind | Share |
|---|---|
| A majority of coordinators was up but could not decide, or had all restarted and timed a silence afresh | 29% |
| The job was starting or healing. A port that is down while ranks load is named only once they wait, and a hang there only after its allowance | 35% |
| Another fault hid it, or restarted its clock, as when a hung host also freezes for a while | 36% |

These are real misses. A dead host that another plan moves out is not late, but it gets no
verdict either, so that plan's reason now names it.

## A dead path between the only two replicas

Nothing says which end of a dead path is at fault, so both were replaced. With two replicas that is
the whole job: one sat out, the other trained on for ten minutes, and then both were rolled back.
Now only the end that sits out is replaced, at once. If the fault was the other end's, that costs
one spare and one resync, and the second verdict takes both ends as before.

## Finding failures with few cores

At one failure in a thousand and 5 s a run, a core finds a failure every hour and a half. The 30
failures of the batch at `cec5743` could not be read, since `sim fuzz` saved them only at its end and
its machines were gone. It now saves each one as it is found.

A faster simulator was the first idea, and it is not there to be had cheaply. The profile is flat:
the costliest function takes 2.1%, and the coordinators' own cores take 62%. The interpreter matters
more. Eight runs took 58 s on a plain build of Python 3.11, 51 s on Debian's, and 43 s on
conda-forge's 3.13, with the same results. What paid was to draw other runs.

| Draws | Runs | Failed | Seconds a run |
|---|---|---|---|
| `everything` as it is | 154 | 0 | 6.4 |
| Four faults or more, few of the coordinators, time-outs of at most 120 s, and one coordinator unless it is struck | 2,637 | 4 | 1.4 |
| The same with 6 to 10 faults | 1,223 | 2 | 1.8 |
| The same with time-outs of 60 to 300 s, and more pauses and uneven passes | 1,515 | 2 | 2.6 |
| Variations of the runs whose ledgers had the rarest pairs of records | 6,779 | 11 | 1.6 |

These were searches, on a tree that changed between them, so their rates say nothing of `everything`
itself. Each found about one failure in 1,000 to 1,600 s of a core, where the batch at `cec5743` found
one in about 5,000. The gain is nearly all from cheaper runs: neither more faults in a run, nor
varying the unusual ones, did measurably better than the first choice of seeds.

## What those searches found

| What went wrong | The cause | Now |
|---|---|---|
| A job was held with seven spares idle | The cap let a restart pass only if *the last* restart had kept its root. A restart with no root had come between | Any restart that the cap counts will do |
| A sound host was named during a storage stall | A job-wide stall spared hosts that arrived after it began, and they served as controls | Hosts that stall together count as one cause. We first made the simulated stall strike those hosts too, and put that back: it lightened a workload after a failure, and a real stall can spare a host |
| A job was held for good | Nothing. The same exception had been drawn three times at one step, and that rightly waits for an operator | Such a run gets an operator, and a check that nothing less needs one |
| Sound hosts stayed aside as suspects | Nothing in recovery read `refines` | See below |
| A full restart was made onto a host whose port was down, up to three times in a row | Only unheard hosts were left out of a restart before they had a verdict | Unplugged ones are too, which saves a stall limit and a restart |
| A sound host was named as slow | A rollback trains the same batches again, so three long ones were counted twice | Step times are forgotten at a full restart |
| A dead path to a healing replica rolled back the only other one | Only an end that *sat out* was replaced alone | Any end that is out of the view is |
| A restart at the time-out was called needless | The check. Two storage stalls had adjoined | They count as one |
| A true wait was called invented | The oracle. A rank's check of its twin has no counter, and was answered while the verdict was on its way | The oracle sees the answer's delivery |
| A restart of 240 s was called harm | The check. In one shape a simulated step is 5% shorter than was asked for | Seconds become steps at the twin's own pace, if that is quicker |
| The restart of a replica that could not heal was called needless | The check. Its host was cut off from the coordinators while it loaded, so it could never be admitted | A plan for stalled healing may replace such a host |
| A sound replica was restarted | The check. In a mismatch whose third member is blind, one against one is all that can be seen | Both may restart, only then |

Others named an innocent host (four kinds), dropped a sound replica (three, of which two needed only
an uneven first or second step), or had a wrong `status` (two). Their causes lay in other parts, and
each kind has a file in `tests/virtual/regressions/`. The first version of the excuse for a mismatch
held for any plan while a mismatch lasted, which a review caught.

A fifth kind came last, and is not fixed. A host that is cut off from the coordinators hangs for 15 s,
and its replica sits out. It is named for that hang 50 s after it has ended.

For the three like errors, we could have drawn them no more. That would have left `resume` with no
fuzzing at all. Giving each injected error its own text would have done the same to the rule for
errors that follow the job.

We also thought of leaving out of a full restart any host at which waiting ends, since a hung host
that is kept costs a second restart. But a host that is moved out gets no verdict. An unplugged one
says that it is unhealthy, so it stays out of the pool. A hung GPU says nothing, and would be the
next spare.

## Suspects that a later verdict tells apart

A stall that ends at a blind host can name its neighbours too, and all are set aside. When one of
them later shows a fatal record, the others are released. When the verdict is still held and another
names its root, it closes with that record, and nothing is held against the rest.

A record clears nobody of a dead path or a mismatch, since a broken GPU explains neither. The release
is an ordinary record, so no format changed. Its price is that a suspect with any other reason
against it, such as an old strike, waits for an operator as before.

## Late verdicts that recovery causes

We expected many of the deadline's misses to come from plans. Of 28 late faults read one by one, two
did: the restarts onto an unplugged host above. In two of five, the fault struck a host that a standing
verdict had already named, or a rank that another fault had already stopped, so it stopped nothing.
The check still counts those, so its figure is an upper bound. The rest were hangs and dead paths
that began while ranks loaded, crashes behind another fault, and hangs on a host that then froze.
