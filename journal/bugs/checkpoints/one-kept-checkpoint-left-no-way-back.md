# With one checkpoint kept, a restart could not go back

**Found by** an independent model tester (clients-n15).

**How it showed.** A restart from an epoch's end raised at its mean loss, and the job failed.

**Cause.** The checkpoint before that end had been pruned.

**Fix.** Two are kept while the latest ends a loop. It costs the room for one more.

**Tests.** `test_the_checkpoint_before_a_loops_end_is_kept_until_the_script_ends`.
