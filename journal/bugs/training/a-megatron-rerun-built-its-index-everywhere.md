# A Megatron rerun built its data index in every replica at once

**Found by** an independent model tester, as megatron-6.

**How it showed.** One replica read a half-written index, raised, and had its sound host named.

**Cause.** Replicas took turns only in a job's first run, though a rerun with more iterations needs a new index.

**Fix.** They take turns in every run.

**Test.** The tester's script, `rerun_builds_its_index_in_every_replica.py`. It needs a checkout of Megatron-LM, so CI cannot run it.
