# A loader's worker never gave its first batch

**Found by.** An independent model tester, once in 41 full restarts (K33). We have neither its script nor its output.

**How it showed.** A sound replica was swapped after a full restart.

**First guesses.** We guessed that a forked worker needs a lock that one of our threads held at the fork, such as an import's,
or that it collects a discarded Gloo group.

**What was tried.** A real job of two replicas forked a worker and saved a checkpoint every three steps, through 20 full restarts on
three overloaded cores. Each fork noted what every other thread was doing, and each worker collected its garbage first. All 158
workers gave their batches. No thread was importing at any fork, and no worker imported anything as it started. In 18 forks a
thread was forming or waiting on the twins' group, which did no harm.

**Fix and test.** None. So few restarts cannot rule out one in 41.

**Seen again,** most likely. `test_one_that_has_lost_state_is_refused_and_a_rerun_is_told_so` failed once in a full run. After the restart, rank 0 loaded
its checkpoint and formed the twins' group. It then stood in its first step until the test gave up, with an allowance of 1,800 s, while
rank 1 waited in the sum. Its loader has two forked workers.

**Cause.** `test_a_sound_script_with_dropout_and_workers_passes_after_a_full_restart`, run 16 at a time, hung so once beside 65 passes, and we
took its stacks. The rank waited for a batch. One worker stood in `torch.set_num_threads`, which registers a static object's destructor,
waiting for glibc's `__exit_funcs_lock`. It had no other thread, so a thread of the rank had held that lock at the fork. That was most likely
the thread that forms the twins' first Gloo group, which runs native code for the first time just then. We did not see the holder.

**A fix to try.** Let no fork overlap the native parts of forming a group, as by a lock that `os.register_at_fork` takes. It must not be held
while the group waits for its members.
