# Real PyTorch on small real machines

## Why

An earlier trial on sixteen machines found what loopback and the simulator had not. After a power
loss, unchanged DDP went unattributed in 2 runs of 6, and an elastic job implicated sound hosts in 2
of 6. This trial repeated those faults at `b109a05`, once, for nine minutes of training.

## What was run

There were twenty virtual machines of two cores each, about 2 ms apart, with one network and PyTorch
2.13 on the CPU. Two sites were set up from the manual with TLS, and each machine had only the
credentials that the manual lists. Steps took 3.09 s, of which 3 s were sleep, and the time-out was 600 s.

| Machines | Ran |
|---|---|
| 5 | One coordinator of each site |
| 6 and 2 spares | `examples/train.py`, as three replicas of two stages, with added lines that note each step's batches and save the final weights |
| 5 and 1 spare | Unchanged DDP with small gradient buckets, which saves every five steps. `max_full_restarts` was 3 |
| 1 | The checkpoint folder, mounted by sshfs with its caches off, and `status` about every 2 s |

`agent.master_port` was moved out of the machines' ephemeral range, as the manual says. `doctor`
passed on a coordinator and on a host of each site. A *power loss* kills every program without closing its
connections, and drops unsynced data. The kernel is back at once, and the agent 14 to 65 s later, or never.

## Results

All 14 verdicts named the right host and no other, and no sound replica sat out. Each host whose agent came back
returned to the pool by itself. *Lost* is the longest gap between steps in the ranks' own notes, less one step.

| Elastic job | Coordinators up | Verdict after, s | Lost, s | Shown, s | Replica-steps dropped | Shown |
|---|---|---|---|---|---|---|
| A rank is killed | 5 | 1.1 | 0.0 | 0.0 | 4 | 5 |
| Power loss | 4 | 1.3 | 1.0 | 0.9 | 4 | 5 |
| Cut off for 72 s; its replica sat out within 3 s | 3 | 50.8 | 1.2 | 0.0 | 20 | 21 |
| Power loss, with no quorum for the next 9 s | 2, then 3 | 9.4 | 8.3 | 8.0 | 4 | 5 |
| Power loss | 3 | 2.0 | 0.1 | 0.0 | 5 | 6 |
| Power loss | 3 | 1.2 | 0.7 | 0.7 | 4 | 5 |
| Power loss | 3 | 1.4 | 0.7 | 0.9 | 4 | 5 |

| Unchanged DDP | Coordinators up | Verdict after, s | Lost, s | Shown, s |
|---|---|---|---|---|
| Power loss | 5 | 1.9 | 8.2 | 5.1 |
| Power loss | 3 | 1.3 | 9.3 | 6.3 |
| Cut off for 72 s; it resumed with no restart, 37 s after the network did | 3 | 51.1 | 107.4 | 116.7 |
| Power loss of rank 0 | 3 | 3.1 | 9.0 | 6.0 |
| Power loss | 3 | 1.8 | 8.1 | 5.0 |
| Power loss | 3 | 3.0 | 9.5 | 6.3 |
| Power loss | 3 | 1.4 | 8.3 | 5.3 |

Each restart's cost is shown one step short. The screen says that it leaves out the work that the script redid.

Two coordinators lost power 55 s apart, and stayed down. The other three then lost power and restarted
in turn, the second on an empty disk. Each answered `/healthz` within 2.7 s of its start. Two hosts were
judged while this went on, and a third, which failed while there was no quorum, within 3 s of the restart.

**Weights.** DDP's checkpoint of step 100 was within 1.2e-8 of a replay in one process; one step earlier, the
replay differs by 3e-4. The elastic job applied 165 steps and used 450 batches, none twice and none
left out, and all twins ended with one digest. Its first replay differed by 3.2e-3, nearly as much as
leaving out a batch does. That was rounding: nine ways of averaging three gradients fall into three clusters that
lie up to 0.04 apart, and two of the nine match the job within 1e-6. So a tolerance alone cannot judge this model.

## What was wrong

These are as found. None was changed as part of the trial.

1. **`status` contradicted itself.** With two coordinators dead, each one that restarted said both that
   one at a time can restart, and not to take down another, since a dead one "may still lack
   acknowledged events". The warning never went, so the manual's rolling restart could not go on. The
   trial went by the word of those that had not yet restarted. `4641e9d` changes the warning, and was not tried here.
2. **Each swap was charged one replica-step too many:** 52 in all, against 45. `_count_copying` in
   `recovery/costs.py` assumes that a joiner adds nothing to the step in which it copies. A real one
   runs that step, and its batch counts. A simulated one joins with zeros, so the test that holds the
   figure against the simulator passes. The ledger cannot tell them apart, so the fix is to make them join alike.
3. **A healthy DDP job looked stalled just after each of its seven starts.** Agents reported a stall
   about 1.8 s into an early step. `status` twice said that the job waited on three sound hosts, and listed them
   as suspects. No verdict followed. `Rhythm` times its first round from the start of the process, so
   slow imports end that round among the first operations, and the usual stillness is learned as almost nothing.
   A round now begins with its first noted stillness. That is held by a unit test, and was not tried on these machines again.
   The spurious short round had also been hiding something: a script that evaluates for 70 s every three
   0.5 s steps has the pause in every round, so it is learned as usual, and `status` says `training` for over 20 s of it.
   With no step numbers, nothing tells that from one 71 s step. The checker now allows such a script its told step.
4. **A job that resumed while there was no quorum was charged until the quorum returned,** 9 s too
   long. A script with no step numbers has only the ledger's entries to time it by.
5. **A complete checkpoint was never recorded.** Its writer lost power 2 s after saving step 100, and
   before the vote that would have told the others. Nobody saved again until step 150, so a full restart would
   meanwhile have gone back to step 50.

Also, `report` files a power loss under the cause `stuck`.

## What this does not show

Six power losses of DDP and five of the elastic job are few: a failure of one in three would escape
six tries 9% of the time, and five tries 13%. There was no GPU, no second network, no more than one
rank on a host, and no full restart of the elastic job. The machines were nearly idle.
