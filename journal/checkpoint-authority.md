# Who decides which checkpoint is loaded, and which is deleted

## The problem

A rerun has a new ledger, which knows no checkpoint and counts its lineages from 0 again. Release 0.1.0
refused the folder, took the refusal for a crash, and then trained from step 0. The next release let
each lineage claim a number with a write-once `owner` file, and let the folder decide the rest: a writer
pruned by counting, and a restart took "the plan's checkpoint, or a later one if that was pruned". Trials
on a real site lost data in six ways:

| Seen | Cause |
|---|---|
| A woken job deleted a later run's checkpoints, and the best fell from step 440 to 180 | Pruning removed its `owner` file, so it claimed anew |
| A plan named step 20, and a zombie's step 70 was loaded | The zombie had pruned 20, and the fall-back took the latest |
| A fenced writer pruned what the restart was loading | It checked before a slow save, and pruned after it |
| A rerun that was refused ended the healthy job | It claimed before it loaded |
| A spare with no mount saved to its own disk | Nobody looked |
| A rerun deleted the checkpoints that the first run was told to keep | Pruning followed the folder's history |

The first three have one shape: check, then act, with no bound on the time between. No further check
mends that. The act itself has to be safe however late it comes.

## Options

All but the chosen ones were rejected on paper or in the model.

| Question | Option | Why it lost, or won |
|---|---|---|
| Who prunes | Coordinators | Only the script knows the folder, and a coordinator may not mount it |
| | A writer that holds a lease | A suspended process outlives any lease |
| | A writer, and only before the ledger's checkpoint | Chosen. That checkpoint never goes back, so any old view of it is safe to act on |
| What a rerun loads | Each rank takes the latest that it sees | A live run that saves between two listings gives two stages different steps |
| | One claim, before loading | This is the refused rerun that ends the healthy job |
| | One claim, after loading | Ranks have nothing to agree by, and stage 0 may fit where stage 1 does not |
| | An intent before loading, and a claim after the first step | Chosen. The intent fences nobody |
| How the parent survives its owner's pruning | The owner spares what an intent names | Check, then act, again |
| | Save a checkpoint at once | 5.6 TB at the brief's size, for every start |
| | Hard links in the child's folder | Chosen. They cost no room, and the format needed links already |
| Which claim is last | The highest number | A restart of the earlier job outnumbers the later job. It is now a planted bug |
| | Jobs by their first intent, lineages by their ledger | Chosen. Claiming needs no check, so it has no race |
| Two live runs | A lock, so that the first wins | A frozen rank of a dead run would block the rerun that the folder exists for |
| Is the folder shared | A mark from each host | 3,072 files for each start |
| | One rank claims, and all look for it two steps later | Chosen. The step's vote is the barrier |

## Wrong guesses

- We first meant to claim before the first step and look after it. But survivors keep their gradients
  across a view, so a step can commit whose new writer never began it as the writer. Three steps in one
  view are the least that prove a claim.
- A plan used the checkpoint that its coordinator had heard of, even if the ledger held a later one.
  That was harmless while restarts fell forward, and would have lost the job now. Both a plan and the
  job's end take the later of the two.
- The model showed that a rerun can list a checkpoint and find it pruned before it has linked it. The
  owner must save and record another in those milliseconds. That is an ordinary error, so the job
  restarts and chooses again. Linking before the intent would close it, but needs a folder with no number.
- Stopping ranks only before their writes was not enough. Of 863 sampled orders that also stop them
  between reads, two showed a restart whose plan named nothing loading a zombie's first checkpoint: it
  asked "has this job trained?" of one listing, and "what is the latest?" of the next. One listing now
  answers both.

## What it costs

The ledger recorded a checkpoint at most every 30 s, which would have let a quick job pile up hundreds.
It now does so at most every 2 s, and tells only the writer's host. A job that has more than it should
keep waits at its exit for that record, up to about 3 s. Each rerun leaves its own last few checkpoints,
where the folder used to keep five in all. Deleting another run's files is not ours to decide.

A shard that is already there is now accepted without comparing it. Only committed steps are saved, and
twins' files need not be equal byte for byte. **A damaged shard** is still refused, and not passed over.
Only the rank that loads it can know, and falling back would hide a disk that corrupts data.

## The model

It replays the real code against recorded answers, so a rank can be stopped between any two calls with
no threads. What a rank has read is part of the state, which makes it dear: about 1,500 states a second,
and two shards with a restart did not finish in 100 s. One world that took 114 s (a rerun that saves and
then restarts, beside a live job) passed once, and CI keeps it only for a planted bug.

## Writing in the background

`experiments/pytorch/checkpoint_writers.py` has the three.

| Option, for 1.56 GB on a shared machine, 3 runs | Training stops for | Durable after |
|---|---|---|
| Write in place | 1.07 to 5.2 s | the same |
| `torch.distributed.checkpoint.async_save`, with its defaults | 0.24 to 1.02 s | 7.7 to 9.8 s |
| Copy on eight threads, and write that. Chosen | 0.06 to 0.19 s | 1.2 to 4.8 s |

Writing from the live tensors during the next passes needs no memory, but a pass that changes a weight
would tear the file unseen. Speed is not the main reason against PyTorch's own format. It commits by a
collective, which would share the replica's world with the script from another thread; its files are not
written once, so it gives no fence; and it loads only into state that exists, where a new optimizer has
none. What it would give is resharding.

A checkpoint used to count only when a vote showed every writer to have saved it, so it was lost with a
writer that died first. Any rank may now vouch for what it sees in the folder. That made the clearing of
failed saves a check and then an act again, since a peer may still be writing. So only a rank whose own
last save failed clears: that checkpoint lacks its shard, and the earlier ones have ended.

## The script's own files

`job.write` asked whether it had been replaced, and then renamed. A test that suspends a writer before
each of its lines shows the gap. The fence on generations was also the wrong question, since a lead that
only sat out is not replaced, and still overwrote a later export. Writers now have an order, leave a mark,
and delete the drafts of earlier writers, so the late rename has no source. Marks beside the file would
litter the user's folder, so they are in the checkpoint folder. If that is broken, a writer goes by its own view.

## The folder in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### What a job starts from

- A run resumes from the latest complete checkpoint of the last run that trained in the folder. The number of replicas may differ. Another `--tp` or `--pp`, a model that does not fit, or a damaged file is refused.
- With an empty folder, or `firstfault start --fresh`, it begins anew. Without `--fresh`, a job whose checkpoints have vanished is refused.
- A full restart loads the checkpoint that its plan names, and never one that replaced ranks saved later. While a writer is silent, other agents look in the folder, and the plan waits for that up to `policy.join_timeout_s`. If no coordinator has heard the job since its `join`, they need `job.checkpoints`. After a reboot, a restart also loads a later checkpoint whose writers had all ended before the plan.
- A checkpoint at a `break` lacks the script's variables, so a plan names the one before it. A new run does load it.
- A second run on a live run's folder takes over after one step. The first fails at its next checkpoint or `job.write`.

### How a restart is checked

A restarted job repeats a gradient, and each replica gets back its global random state. If the first mean gradient is as before, the script must move the weights and set the rates alike, or it is refused. A rerun or a lone replica only logs a difference.

### How it is saved and loaded

Each seated replica saves one *slice* of 2 MiB or more, and hashes its neighbour's, so every byte was the same in two replicas. Training waits while a rank copies its slice to host memory that it keeps (the cost). It waits for the write only if the copies would take over half of the host's free memory. On loading, each replica reads a slice and gets the rest from its twins.

At a stop or a loop's end, the lowest seated replica writes any slice that is late, or is not its own state's. It saves a whole checkpoint before a full restart, and if the state is small or the passes change weights.

| If | Then |
|---|---|
| A slice's writer is lost | The job saves again a few steps later |
| That happens twice, slices differ, or one cannot be written | It saves again, whole |
| That fails, or training has made a value infinite or NaN | Training goes on, the sound checkpoints stay, and `status` reports it |
| The final save fails | The script runs to its end, so it can save elsewhere. The job then fails |
| A save or a load takes 10 minutes | It counts as a stall |
| Hosts do not share the folder | The job fails by its third step. A spare that cannot see it is passed over |

### What is deleted

A run keeps its own last `keep_checkpoints`, or all with `None`, and deletes one only after the ledger has recorded a later one. Leave room for one more, and for at least 3. It also keeps one that a restart went back past, until the job has saved that far again. You may delete an earlier run's `step-*` folders once the next has started, but no other files.

While the writer hears no coordinator, it also keeps two more checkpoints, or 15 minutes' worth, at each end of that outage, and after each of the last two that an agent has looked at.

### The folder

Each *lineage*, which is a job from one start of all its ranks to the next, has its own folder. Every file has a digest, and appears whole or not at all. Here 3 is a rank's place in its replica.

```
lineage-2/intent, choice, void   the checkpoint that it starts from
lineage-2/claim                  it has trained, which fences earlier lineages
lineage-2/step-20/shard-3        the state, or its index. With all of these, it is complete
lineage-2/step-20/slices-3/
lineage-2/step-20/by-*, seen     who wrote it, whether at a break, and that an agent has looked
lineage-2/step-20/next-*         records of the next step, and twins' digests
lineage-2/step-20/shared-*, late-*   what no step had yet taken up
lineage-2/marks/                 what new processes must know
lineage-2/parent/                hard links to what it started from
lineage-2/views/                 these fence replaced writers
exports/                         when the script's own files were written
```

Where listings lag, as on NFS, a new run may start from an earlier checkpoint than the latest. That has been tested only with a stand-in.
