# A host tests itself, and a comparison convicts nobody

**The problem.** Five known issues had one cause, which [errors-that-look-like-sound-jobs.md](errors-that-look-like-sound-jobs.md)
shows: gradients alone cannot tell a broken host from an odd batch, or from a replica that differs by design. Four applied a
wrong gradient (a lone replica, between patrols, one of two, from the first step). One called a sound host broken.
Each earlier cure looked for more in the gradients. The missing evidence is a question whose answer no script can change.

## Where to ask it

| Option | Why not, or why |
|---|---|
| The pool's diagnosis, when a loop becomes unverified | It never runs on a host that has ranks. Both of two replicas would have to stop, and so would every sound job whose replicas read by `job.replica` |
| Let the majority win from the first step | It puts a twin's gradient in place of one that differs by design, which is wrong training of a sound script |
| A known product in the rank, only when a review gives up or a lone gradient is flagged | The first plan. It needed four triggers and a flag on the vote for other shards, and it still missed an error between patrols |
| **The same product in every step** | Chosen. It has no trigger, and a rank that fails simply ends, so the path of a GPU's own errors names the host and moves the replica |

The product has 128 terms of -1, 0 and 1, so it is exact in every type and under TF32 and autocast. Its sides are 2,048 on a GPU,
so that each processor gets a tile, and 64 on a CPU. Only the rows' sums are compared, with integers from the host.
The agent's own product is not reused: it draws and checks on the host, which suits a diagnosis and not a step.

**A wrong guess:** that any exception would get the host named. With one replica no twin has passed that point, so the job
restarted three times on the same host, and gave up. The error is now read as a device's. That takes a host out, so the product
runs outside the script's dispatch and function modes, which may change products on purpose.

**Result.** `test_a_small_error_that_a_known_product_shows_is_never_applied` makes every `mm` of one host 5% too large, with one
replica, with two, and with three from the first step. No wrong gradient is applied, and only that host is named.

**What it cannot do.** Real silent errors often depend on the data or on one unit, and pass such a test. For those, the look-alikes
stand, and the manual lists them. The simulator's `wrong_numbers` is such an error, so its runs still exercise the twins' tests.

## What a lost comparison shows

A replica that is outvoted at every try was called a `fault`. But `if job.replica == 1 and step.number >= 5: loss *= 50` gives the
same results. So the verdict claims `origin`, and later evidence settles the host:

| Then | The host |
|---|---|
| It fails its diagnosis | Is broken, as any other |
| It passes, and its successor matches the twins | Is quarantined, and is not called broken |
| It passes, and the replica fails on other hosts too | Is cleared |

We first meant to call the host broken once its successor matched. A setting that one replica changes once, and that a new process
lacks, gives just that on a sound host. Returning such a host to the pool was no better, since about a third of broken hosts pass their tests.
The quarantine waits for the diagnosis, because a quarantined host is owed none, and only a failed test can show the fault.

**Cost.** A host that passes is a spare on probation until its successor has trained. If a plan takes it then, its witness still has to match.
