# Replicas that are tied together

## The problem

`join` refused `shard` and `ep`. The planner had always restarted tied replicas together, but all the rest took a replica for the set of ranks that wait on each other: the default world, the vote's tree, a witness's repeat, who sits out, and which ranks are each other's controls. The checks on numbers simply gave up on a tied job, since no replica could run a pass by itself.

## The options

1. **Teach every part about ties.** The driver, the dealing of batches, own state, checkpoints and the checks all go by replica, and each would have needed a second meaning. We did not build it.
2. **Make a world one replica when the job is read.** It is about ten lines, and everything is right by construction. But `status`, plans and `min_replicas` would count worlds, where the manual says replicas. Worse, both replicas of a pair would get the same `step.batch`, so a script that follows the manual would train every sample twice and nothing would show it.
3. **Fold at the edges.** `job/worlds.py` gives a job and views in which each world is one replica with wider stages. Ranks, places and hosts keep their numbers, so positions and channels need no translation. A rank folds what its agent gives it, and the rules fold their bundle. `torch/transport/ties.py` unfolds for the script.

We built the third. The driver and the checks did not change, but for the two lines that gave up, which went.

## What was not free

Our first guess was that folding in the rank was enough. But an agent called a wait on a tied peer a wait across replicas, which ends with its view. The sit-out rule looked for a deadlock within one replica, where a peer in a declared long section cannot be seen. A lost comparison would have called a one-host replica broken, although the error could have come from its peer. A rescue would have asked half a world to save. These dozen places now ask for the world. We found them by reading, since simulated ranks run no collectives between tied replicas.

Metrics and sums are pooled within the world after the step is decided. Pooling before the offer would count twice when a survivor takes more batches and offers again. It costs two small collectives a step, and a third with `sums`.

`reduce()` cannot average gradients within a world, since only the script knows which parameters are sharded, repeated or an expert's. A script that forgets would train one model for each place, and twins would agree. So a world whose replicas exchange nothing in a whole step is refused.

## Numbers

On four CPU ranks in float64, FSDP2 and a two-expert mixture ended within 1e-12 of plain PyTorch through a kill, a pause and a full restart. So did one run with a hang and a prepared successor, and one with an eviction. With six ranks, a wrong gradient in one host of a pair was traced to that host.

As a trial, we made simulated ranks fold too, with their tensor groups spanning each pair, and fuzzed only tied jobs. Of 150 runs of `attribution`, three failed. One verdict took 61 s, for a GPU that died as it waited on another faulty host. Two were mismatches, whose expected answers had been drawn for the untied groups. None of 60 runs of `everything` failed. That change is not in the simulator: it alters the toy model, the checker and nine stored scenarios, and is the next thing to do here.

## One parameter that is not reduced

We first gave this up, since experts that begin equal and then differ look just like a router that was forgotten. They differ in whose batches their gradients come from, and that can be tried.

| Option | Why not, or what it costs |
|---|---|
| Refuse copies that drift apart | It refuses upcycled experts, and every shard of a bias that begins at zero |
| Follow collectives through the autograd graph | A first layer's router lies behind the second layer's all-to-all, so it would pass |
| Run a step with the peers on other batches | Tied replicas may need equal shapes in a step, as with lengths that are bucketed by step |
| **Run a step with every second replica's loss negated** | Chosen. The forward pass is the real one, and the backward pass is linear, so one extra attempt tests every parameter |

Neither sign is enough alone. A script may reduce after `reduce()`, so its gradients are its own when they are measured, and only the drift shows a mistake. An expert may get no other replica's tokens by chance: with one token in each batch and two experts, that is one step in four, so five trials leave one such job in a thousand, and three tokens leave one in a billion. A parameter that differs from the start cannot be told from a head for each replica, and is only named in the log.
