# A spare that is cut off at its plan costs a second restart (open)

**Found by** the simulator's checker.

**How it shows.** A GPU dies at 3.0 s, and the plan places a spare that was cut off at 2.9 s. That replica is restarted again.

**What was tried.** Each plan waited 1.5 s for the spares' next heartbeats and handshakes. These are the plans in each run:

| The spare is cut off at | 1.5 s | 2.5 s | 2.9 s | 3.5 s | 4.0 s | 4.4 s |
|---|---|---|---|---|---|---|
| Planning at once | 1 | 1 | 2 | 2 | 2 | 2 |
| Planning after 1.5 s | 1 | 1 | 1 | 1 | 2 | 2 |

The wait only moves the window, and delays every plan, so it was not kept. A cut that follows the last message before a plan leaves the same
evidence as no cut.

**Test.** `test_a_spare_that_is_cut_off_just_before_a_plan_is_given_no_place` in `tests/virtual/test_open_verdicts.py`, an expected failure.
