# A plan picks a spare on the cut-off side

**Found by** an independent model tester (core-b15). It is open, and no fix has been tried.

**How it showed.** A rack with two placed hosts and a spare lost its uplink. The verdict said that the two could reach only that
spare, and the plan gave it a place. It took a second verdict and a second restart.

**Cause,** by reading. The hosts that a plan takes to be away leave out the rest of the cut-off side.

**Test.** `tests/bugs/core-b/island_spare_placed.py`, as an expected failure.
