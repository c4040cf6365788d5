# A short outage was said to have lasted

**Found by.** A search in virtual time for the mistake that [dropped a returned pod](a-returned-pod-sat-out-again-and-again.md).

**How it showed.** A rack was dark for 20 s, or a rank hung for as long, while all coordinators took 30 s over a pass. They recorded
that it had lasted to the stall limit, which pages an operator. That came after they had admitted its replica again.

**Cause.** That limit ran on the coordinator's clock, but a return counted only as far as it had read.

**Fix.** Both go by how far it has read.

**Test.** `test_a_short_outage_whose_end_has_yet_to_be_read_is_not_said_to_have_lasted` in `tests/recovery/test_stale_views.py`.

**Cost.** Where the rules do not find the root again, the page is late by as much as the coordinator is behind. So is
[the plan for such a hang](a-named-hang-got-no-plan.md), which moved from 65 to 76 s after the hang with a pass of 10 s.
