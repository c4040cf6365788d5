# A hang in Megatron's evaluation was named after 651 s

**Found by** an independent model tester, as megatron-10.

**Cause.** The whole of each evaluated batch was a declared section of 600 s, where only the wait for other replicas' files needs one.

**Fix.** Only that wait is declared.

**Test.** The tester's script, `hang_in_an_evaluation_is_not_named.py`, which CI runs.
