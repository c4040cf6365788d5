# Resizing a job, and rolling out new code

An operator who tried the last release stopped the whole job for 28 s to grow it, and could shrink it only by leaving a replica parked under a standing alarm. New code took an `evict` and a `release` for each replica. Two versions then trained together with nothing to show it, and a changed learning rate failed the whole job 4 s after the first replica rejoined.

## How the number of replicas changes

`Job.dp` is read in over a hundred places. It numbers the ranks, sizes the rules' arrays, and is in the name of every channel across replicas, which twins use to match their messages. Three designs were weighed, and only the third was built.

| Design | Why not, or why |
|---|---|
| Begin with a largest size, and park the rest | Every job would pay for its largest size in the vote's tree and in the rules, and an operator has to foresee it |
| Change `dp` both ways | After a shrinking, verdicts, positions and heartbeats that are still on their way name ranks that the job lacks. Each reader would need a guard |
| **`dp` only grows, and a shrinking retires replicas** | To ranks, agents and rules, a retired replica is a parked one, which they all handle. Only the planner and the reports must know better |

A view now carries the `dp` that it has (`span`), and channels are named by that. A growth does not need a regroup for the training's sake, since the added replicas start outside the view. It has one all the same: a rank that skips views works out the last regroup's view from the latest, and would name its channels by another `span` than its twins. One regroup costs about as much as a sit-out.

In the `stage_major` layout, a rank's number depends on `dp`. Such a job can shrink and grow back, and is refused beyond that.

`Resize` records only the wish. The first draft put the plan into the same record, as `rollback` does. It would have refused a shrinking just after a fault, and a growth onto hosts that were freed a second before.

### What `job.replicas` means

The obvious meaning is the present size. But scripts work out `global_batches`, totals and schedules from it at their top, and a process that starts after a resize would then get other values than its twins. That was seen before the property was changed: with `global_batches=3 * job.replicas`, the job failed at the added replica's first step. So it stays as the job began, also through a `start` with no file, and `job.size` is new. The Hugging Face and Megatron integrations then need no change. Lightning's own loop runs one part of the epoch in each replica, so it forbids growth.

Ranks tell in their heartbeats how the script finds its data. Refusing every script that reads `job.replicas` would have refused those that only log it. So the rule goes by what can be seen to be safe: the loop asks for its batch's number, and keeps no place of its own.

## Where new code comes from

Commands may hold secrets, and a coordinator could not make a host run anything. Three ways keep most of that:

- The operator restarts each agent with a new command. A rollout must then wait for a person or a scheduler between any two moves, and an undo needs all of it again.
- The ledger carries the command. That puts secrets into every backup, and gives an operator's token a shell on every host.
- **The ledger carries a path and a digest**, and the agent reads the file if its own settings allow that folder.

The digest is checked only for a rollout's successors. Checking it at every start would turn an edited comment into a job that no fault's plan can restart.

## The canary

A new process already repeats a twin's batch before its gradient counts. So the canary needs no comparison of its own, only another consequence: its ranks ask to be restarted, as they do for a loader that cannot be rewound, and the fold takes that plan as the rollout's pause. No heartbeat field and no verdict is involved.

An operator can accept other gradients, since twins still apply one mean. Another update cannot be accepted, since twins' weights would part. A canary that raises gets one more try with no verdict, because bad code would otherwise give a strike to each host that it is tried on. A kill or a fatal record gets its verdict as usual.

An undo swaps the two codes, so there is one mechanism. A full restart gives every replica the same code, because the checks after a restart hold all replicas to what one of them saved.

## What trials found

Five kinds of bad code were rolled out on real ranks: another learning rate, clipping, an exception, another `global_batches`, and a layer of another shape. Each paused the rollout with no verdict. Two things were wrong at first:

- Twins find a different `global_batches` together, so the old code's ranks were refused too, and the job restarted in full. They now treat a refusal beside new code as a failed sum, and keep their step.
- After an accepted rollout, a full restart loaded a checkpoint of the old code, found other gradients, and failed the job. A checkpoint now says which code wrote it.

Two of the fuzzer's first 170 runs in the mode `operations` failed. In one, a shrinking left a single world in the middle of a rollout, which could then never end. That is now refused. The other was a wrong blame that also comes with no resize.

A Hugging Face `Trainer` that went from two replicas to three and then to one ended within 5e-16 of an undisturbed run.
