# The first of a run of deaths waited for the last

**Found by** a run of forty faults in five seconds on real machines.

**How it showed.** Twenty dead hosts and ports came in one verdict, 7 to 11 s after their faults. A lone one takes 4 s. With a death every two seconds, nobody would have been named early at all.

**Cause.** No host was named until every host that might be off the network was proved so, since they may share a switch.

**Fix.** From rules 10, a proved host waits only for one that may have left within three heartbeats of it, or before it, or with which its whole switch would be dark. One whose departure nothing dates holds everybody, as before. Where the topology shows that no switch has failed, it waits only until it is 5 s old.

**Test.** `tests/attribution/test_origins.py`, and the run of deaths in `tests/virtual/test_overlapping_faults.py`.

**Cost.** Hosts that leave 1.5 to 3 s apart, under no one switch, now get a verdict and a plan each.
