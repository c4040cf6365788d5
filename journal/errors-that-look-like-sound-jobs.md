# Errors that look like sound jobs

Each of these known issues has a sound job that leaves the same evidence. `python -m
experiments.wrong_numbers.look_alikes` tries a cure for three of them, on the real `Review` with
played replicas, over 100 steps.

## An error that no twin repeats

A host that is off by 5%, and a batch whose gradient is 5% larger, give the review equal summaries,
byte for byte. So do a lone replica that is off by 1,000 times at every try, and a bad batch.
`test_an_error_that_no_twin_repeats_leaves_the_very_evidence_of_an_odd_batch` asserts both. Only a
second host's result tells them apart.

| A patrol every | Wrong gradients applied | Passes a step in a sound job |
|---|---|---|
| 240 steps | 100 | 1.0 |
| 10 | 9 | 1.2 |
| 1 | 0 | 3.0 |

We ran that cure on real processes too: three replicas of a small network, for 40 steps, with one going wrong from step 5.

| Error | A patrol every | Steps with a wrong gradient | Passes of a sound replica |
|---|---|---|---|
| 5%, in 32 bits | 240 steps | 35 | 42 |
| 5%, in 32 bits | 1 | 0, and the host is named | 134 |
| 2%, in bfloat16 | 1 | 35, and nobody is named | 120 |
| None | 1 | 0 | 120 |

So it works where rounding cannot explain the error, and nowhere else. We did not take it, since it triples the cost of every job.
A lone replica has nobody to ask. It could wait for a
twin, but then one odd batch stops a sound job for as long as no spare comes. Going back to the last
clean patrol after a conviction would take checkpoints that are kept for it, and a new kind of plan.

## An error from the first step, and a script that differs in one replica

These are one input: a replica whose gradient for a batch is a multiple of its twins'. A broken host
gives that, and so does `if job.replica == 1: loss *= 10`. Convicting at the first step applied 0
odd gradients in place of 100, and called the host of that script a `fault`. Never convicting would
apply every lasting error. The rule stays: a difference from the start is the script's, and one that
begins later is the host's. To know, the same replica must run on another host before the verdict,
which is a new kind of diagnosis.

## A small error in one of two

Two steady results that are 5% apart do not say which is right:
`test_either_of_two_replicas_leaves_the_same_evidence_of_a_small_error` has one job for each culprit, with equal summaries.
Letting the larger lose mended an
error of 1.05. With an error of 0.95 it named the sound host, and applied 200 wrong gradients where
doing nothing applies 100. A third result needs a spare that builds the model and takes the state,
which is a new feature.

## Untracked state with nothing to hold it against

In an unverified loop, replicas differ by design, so a new process that differs shows nothing.
`test_other_settings_in_an_unverified_loop_leave_the_very_evidence_of_an_easy_batch` asserts that. With
two replicas, a process that joins between two loops and differs looks like a later loop that reads
by replica: `test_a_later_loop_may_still_read_by_replica[2]` and the expected failure
`test_a_process_that_joins_between_two_loops_and_differs_is_not_applied` give the review the same
numbers, and want opposite answers.

That gap was wider than it looked: any replacement that took longer than the rest of an epoch came in with no witness, and an independent
model tester trained on other data that way. Failing every such joiner would park a replica of a sound script whose later loop reads by replica.
So the survivor now says whether the very lines that run this loop have run a verified one. If so, the joiner must match. Each twin goes by
its own stack and says the result in its summary, since stacks can differ between twins, and their reviews must not.
