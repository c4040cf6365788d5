# A second pass over a round was empty

**Found by** an independent model tester, as steps-15.

**How it showed.** A loop counted a round's tokens, and then trained on nothing. The job exited 0.

**Cause.** A round has a length, as a list does, but gives each batch only once.

**Fix.** A second pass is refused. To give the batches again would let a script divide by its own round's tokens, which depend on who is away.

**Test.** `test_a_round_gives_its_batches_only_once`.
