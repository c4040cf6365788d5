# A restart takes the first round of a `zip` over the only own loader

**Found by** the project's own review.

**How it showed.** With `zip(loader, job.steps(total))` in each epoch, one total and no
`job.phases`, a new process trains on with the first epoch's variables.

**Cause.** Those rounds are one loop, and are not recorded if `own=` has exactly one loader.

**Fix.** None yet. Recording them makes a new process pass the earlier ones, and `zip` reads a batch
in each before it asks for a step. The batch in hand would then be the wrong one, and an exhausted
loader would hide the call altogether. `job.phases` avoids it.

**Test.** `test_a_restart_finds_the_round_that_a_zip_over_the_only_own_loader_has_come_to`, an
expected failure.
