# The same global batch, whoever is away

## The problem

While a replica was away, each step averaged over fewer batches. No sample was lost, but no run with a fault equalled a run without. In hand ports of six frameworks, one kill moved some weight by 0.010 to 0.049. A schedule that counts epochs or tokens was also off, and a framework that divides its loss by the step's tokens could not be ported at all.

## Who learns of more work, and when

The ranks of a replica run collectives in every pass, so they must take the same batches, and offer the same number of times. That rules out letting each rank extend its work when it happens to hear of a new view.

| Option | Why not, or what it costs |
|---|---|
| In the script: several committed steps make one update | It was tried before, and reached 1e-16. It needs a third copy of the gradient, and a step's number no longer counts updates |
| Deal in the regroup, from the claims | Reasoned only. Survivors would hear before their passes end, which saves a vote. But claims come from ranks on both sides of a step's end, a replica that is out must settle its own list, and the driver would need to know the batches |
| **Hold the step** | Chosen. Twins compare shares before they sum, deal by one pure function, and vote a doubt. The vote tells all to offer `More` |

The driver already had a way to tell a whole replica to run again, with a count in each claim for a rank that missed the word. So it gained a field, an effect and three lines. A repeat needs two votes, since inputs are lent between them. A deal needs one, since each rank knows its share before it votes.

Twins compare shares only in a group's first step. Any change of members forms a new group, and later steps open with shares that follow from the last step's members. So a healthy step sends nothing more. It does build `step.batches`, which has `N` numbers.

Our first guess was that shares only ever grow. They do not: a replica can sit out, lose its share to the others, and be let in again within the same step, with a gradient that still counts. The longer share wins, and the other replica begins again. An exhaustive model of the first version reached that case, and caught the planted bug of keeping both. `tests/rank/exhaustive.py` now drives the production dealing, and catches it too.

A replica's share is its own stride plus a part of the absent ones', and not a fresh division among those present. That keeps a loader's prefetching valid.

## What else depended on equal shares

| Part | What went wrong, or would have | Now |
|---|---|---|
| The screen | A sum of more batches is larger, and an empty share is zero | Norms are for one batch. An idle replica is not screened, but looks and tests |
| Repeats | A result is of a share that may since have grown | It is forgotten when the share changes |
| Slow hosts | With 4 batches on 3 replicas, the first would always look twice as slow | Time is divided by the share. 70 such steps gave no verdict |
| Hangs | Twins compare counts of operations, so a rank that hangs in a second batch would seem furthest | The count starts again with each batch. Such a hang of 12 s sat out, and was named |
| A gradient that is kept from earlier steps | It is in every replica, so the sum over `N` would scale it | It is set aside, and added back |
| An untestable NaN | Its batch was skipped | Its share goes to the others |

The remainder does not rotate between replicas. If it did, one could be idle at every patrol and work in between.

## Lines that are harmless until a fault

With one batch in each replica, `zero_grad()`, a division, or a sum over tensor-parallel ranks does no harm inside `step.work`. After a fault, each spoils the batch before it. The first two are refused at once. The third cannot be told from what a DDP within the replica rightly does. So the first batch's gradients are hashed after the backward pass and at the batch's end. If any differs, each later batch begins with none. That costs a third copy of the gradient, which is why it is not done for all.

That missed an edit that a script makes only in later steps, and `p.grad = None` before the backward pass. So every batch that begins on top of another is now watched: each gradient is marked after autograd adds to it, and looked at before it adds again. Hashing all of it twice a batch would cost an estimated 1.3% on a GPU, so a usual share is only sampled. An edit that is found late has done its harm. Refusing then would need a fault to show it, so the step is instead held, and all begin it anew. That doubt replaces all others, or a calibration would go on from spoiled results.

We nearly broke a sound script here. DDP within a replica, under `no_sync`, edits the gradients once, after the last batch, and means that for all of them. Only a script that knows which batch is the last can do so, and for it that edit keeps rounds apart, and not batches.

## Buffers

BatchNorm's statistics came from the lowest survivor's share.

| Option | Why not, or what it costs |
|---|---|
| Take them from the step's first batch alone | With accumulation they move several times more slowly than under DDP |
| Keep only the lowest replica's home whole | Spectral norm and moving codebooks feed the next batch's gradient, in every home |
| **Deal all homes whole, once passes are seen to change a buffer** | Chosen. It equals DDP for any buffer, and a healthy step is as it was. A step takes twice as long while a replica is away |

## Which batches a step has

The first version gave step `s` the batches from `s * N`, which needs no state. But real jobs ramp their batch. A rerun that went from 16 to 32 samples at step 10 jumped from microbatch 39 to 80, with no word, and one with a smaller batch trained data twice. `job.begin` also ignored any `N` after a loop's first.

| Option | Why not, or what it costs |
|---|---|
| Refuse another `N` | Safe, but ramping is routine |
| Keep a list of `(step, N)` | A second account of what `Course.batches` already counts, and it knows nothing of a plain loop before |
| **Number a step's places from the unused batches** | Chosen. Plain and global loops share `Unused`, so a number that a plain loop left behind is trained first |

With `N` given to each `job.begin`, a joiner is a step behind: its script worked `N` out before it had the state. So the state that it copies carries the `N` of the step in flight. Twins exchange their `N` only in a group's first step, so each step now also checks that the shares which counted add up to it. That needs no further message. The check soon caught another bug: a replacement that lacks untracked state withdraws its gradient after its share was dealt, and the step would have been short. Such a replica now asks for a new deal.

`reduce(sums=...)`, `step.share` and `Uncompared` came with the port, served only adapters for frameworks, and had no test here. They were removed.

## Figures

These are of the first version. `tests/pytorch/test_global_batches.py` holds today's to 1e-12.

| Trial, in float64 on real processes | Largest difference from plain PyTorch |
|---|---|
| 4 runs of 220 steps, with 8 kills and dozens of random pauses. `N` was 2, 5, 7 and 9, on 3 or 4 replicas, and one run had two ranks in each | 9e-16 |

## The special cases in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### Edits and buffers

Once a script is seen to clear or edit a `.grad` within `step.work`, each batch begins with no gradient, which costs one more copy of the gradients. If the edit has already reached earlier batches, all replicas first run that step again. A write through `.data` is looked for in 256 elements of each gradient. All are looked at in a loop's first steps, every 100 steps, and whenever a fault has changed the replica's share.

If the passes change buffers, as BatchNorm does, those end as under DDP, whoever is away. The batches that a replica has when none is away are its *home*: of `R` replicas, replica `r` has the step's batches `r`, `r + R` and so on. Each home is then computed whole and in order, from the step's opening buffers, and the lowest replica's home gives the buffers that stay. So the passes of such a model take twice as long while a replica is away.
