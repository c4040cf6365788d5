# A loader's worker never gave its first batch

**Found by.** An independent model tester, once in 41 full restarts (K33). We have neither its script nor its output.
Later `test_one_that_has_lost_state_is_refused_and_a_rerun_is_told_so` hung so in two full runs in a row, one of them CI's.

**How it showed.** After a full restart a rank stood in its first step, waiting for a batch, and its twin waited in the sum.
Its allowance was 1,800 s. The tester saw a sound replica swapped.

**Wrong guesses.** We first guessed that a forked worker needs an import's lock, or collects a discarded Gloo group. A job forked a
worker every three steps through 20 full restarts, and noted what each thread was doing. All 158 workers gave their batches. In 18 forks a thread
was forming the twins' group, and we wrote down that this did no harm. It was the cause.

**Cause.** With 16 copies of a test at a time, one in 66 hung. Its worker stood in `torch.set_num_threads`, waiting for glibc's
`__exit_funcs_lock`, which a thread of the rank had held at the fork. A preloaded library then logged who takes that lock:

- Each of PyTorch's operators has a static handle, which its first call sets up and registers a destructor for. The interpreter's lock is
  released by then, so the script can fork.
- The thread that forms the twins' group, and Gloo's workers, made 15 to 18 registrations within 0.1 s. A resumed stream forks in that same 0.1 s.
- A registration takes nanoseconds, but every 32nd allocates under the lock, and `fork` holds the allocator's locks for 10 to 20 ms.
  A thread that comes to it then is still there when the child is made. So the odds depend on the number of registrations so far, which
  any change of the script or the product moves. That may be why one test hung twice and hundreds of others never did.
- The thread that reserves a joiner's buckets makes a first use too, and one that lends the state could.

**Options.**

| Option | Result |
|---|---|
| A lock that `os.register_at_fork` takes, held while a group forms | Not built. Gloo's workers make a first use inside the wait for the members, and a fork must not wait for those |
| Call `set_num_threads` once in the parent | Not built. The worker's next first use takes the same lock |
| Make each first use in `join`, while the script waits | Chosen |

**Fix.** `torch/transport/first_uses.py` stages two numbers as a lender would, and runs each operation on a Gloo group of one.

**Test.** `tests/pytorch/test_forks.py` counts the registrations beside the script through a start, checkpoints, a kill and a replacement:
10 and 8 before, and none now. It also fails if a later change gives one of those threads a new operator.
With a preloaded library that holds the lock for 30 ms at each such registration, the test that had shown the hang hung in 5 of 6 runs
before, and in none of 9 now.

**What is left.** Forming an NCCL group makes first uses that this does not cover, and that we have not counted. So do the script's own
collectives and PyTorch's store, as they do under torchrun.

**Cost.** One more Gloo group is made and dropped in `join`: 23 ms, measured once on a busy machine.
