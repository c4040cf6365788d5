# A replica sat out while it waited for a twin that had not come

**Found by** a [generated loop](../../generated-loops.md#five-seeds-run-again) (seed 910021; B64).

**How it showed.** A sound replica sat out, and restarted for its bare loader.

**Cause.** A twin that had just rejoined waited at a later point, which was taken for having got through.

**Fix.** Nobody has got through an operation across replicas while a twin has yet to come to it.

**Test.** `test_a_replica_stays_while_it_waits_for_a_twin_that_has_not_come`.
