# The controller cordoned hosts that the breaker held

**Found by** an independent model tester of the fix for [observed faults](an-observed-fault-blocked-the-next-run.md). No release had it.

**How it showed.** A monitor posted a fatal line for six hosts. The breaker quarantined four and held two, and all six nodes were cordoned. So one false alarm could have closed every node.

**Cause.** The new rule cordoned any idle host with a fatal record, and a held host has one.

**Fix.** A held host is not cordoned for its record.

**Test.** `test_a_host_that_the_breaker_holds_is_not_cordoned` in `tests/kube/test_policy.py`.

**Left.** The breaker counts only quarantines, so it does not limit the cordons for records that were only noted or observed. That is by reading.
