# A released host was convicted again by a MIG instance's old gauge

**Found by.** An independent model tester, by reading.

**How it showed.** One instance of a GPU showed Xid 48, and another showed 0 or some other code. After a release, the next scrape convicted the host again, and so would every later one.

**Cause.** A gauge was known by its GPU alone, so the second instance's line looked like a reset of the first. We had guessed that all instances show their GPU's value. DCGM's source says otherwise: it records an Xid for the instance that caused it.

**Fix.** `GPU_I_ID` is part of a gauge's name. One that an earlier release remembered without it stands for each instance, until any of them shows another value.

**Test.** `test_each_mig_instance_has_a_gauge_of_its_own`, seen to fail without the fix, and the test after it for the upgrade. The lines are invented, in the exporter's format. No MIG device was used.
