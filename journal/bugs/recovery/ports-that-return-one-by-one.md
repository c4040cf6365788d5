# Hosts were swapped just before they returned from an outage of the whole network

**Found by.** Real runs with cut networks (K32).

**How it showed.** The last ports to come back lost their places as soon as a spare was back.

**Cause.** Each had been down for the stall limit, though most of that time was no host's own.

**Fix.** Hosts that went off the network with most of the job get the stall limit again from each other's return.

**Test.** `tests/virtual/test_restarts_in_turn.py`.

**What else was tried, and costs.** A host that really died in such an outage is swapped up to 50 s later.
