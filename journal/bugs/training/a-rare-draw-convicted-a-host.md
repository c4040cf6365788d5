# A script's own rare draw convicted a sound host

**Found by** an independent model tester (numbers-15, loops-33).

**How it showed.** An augmentation of one batch in ten, by `default_rng()`, ended in `fault`.

**Cause.** Any two odd results of one replica convicted it.

**Fix.** `fault` needs a replica to be wrong at every try, of at least six. Slips on several
replicas count against the script. See [rounding-is-not-a-fault](../../rounding-is-not-a-fault.md).

**Test.** `test_a_scripts_own_rare_draws_convict_nobody` and
`test_two_slips_name_the_host_but_claim_no_fault`.
