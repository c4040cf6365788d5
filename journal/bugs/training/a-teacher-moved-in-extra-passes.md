# A momentum teacher moved again in each extra pass

**Found by** an independent model tester (trainers-5).

**How it showed.** One kill cost a full restart, and the weights ended 0.0016 from DDP's.

**Cause.** Nothing put weights back after a pass that a replica took over, or that did not count.

**Fix.** Both adapters note which weights a pass changes, and begin each pass on the values that a
rank would have had there. A change through `.data` shows only in a hash, which is taken in a
process's first four steps and at each power of two. Our first try hashed only the first pass, and
missed the usual teacher, which begins equal to its student.

**Cost.** A copy of the moving weights for each pass of a step. One that is first changed in place
through `.data` late in training goes unseen until the next hash.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
