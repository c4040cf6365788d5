# Past the stall limit, a plan was said to wait for it

**Found by.** An independent model tester (blame-11).

**How it showed.** With no spare, every screen said after 100 s that no plan comes before the stall limit.

**Cause.** They showed the reason that was stored with the verdict.

**Fix.** `status` shows the reason of the latest look, and `Lasted` records the reason at the limit, for the
page and the incident's row.

**Test.** `tests/virtual/test_lasting_roots.py`, what a plan is said to wait for.

**What is left.** An incident's row keeps the reason that was last recorded, and is not worked out when it is
asked for.
