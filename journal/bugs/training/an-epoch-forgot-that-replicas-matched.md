# An epoch's end forgot that replicas had matched

**Found by** an independent model tester (numbers-5, numbers-6).

**How it showed.** A convicted host was trusted again in the next loop, and a wrong sign was applied
for 950 steps.

**Cause.** Each loop began with an empty memory, and took a replica that stood out at its first step
for one that differs by design.

**Fix.** The memory lasts from loop to loop, and only the calibration is made again. A later loop in
which all replicas differ is still only unverified.

**Test.** `test_a_replica_that_has_matched_does_not_differ_by_design_in_the_next_loop`.
