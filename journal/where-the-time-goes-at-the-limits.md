# Where the time goes at the limits

[The first tables](where-the-time-goes.md) were of one fault at a time, and say how each figure is counted. These are of many at once.

## The questions for the cluster

One 32-core machine cannot hold 3,072 real agents without starving them, so it cannot tell a full deciding process from a full simulator.
Each question was written down before its run.

1. Does the main job pass the mended checker, and where does its time go after the fixes of 0.4.0's bugs?
2. With forty faults at once and twice the machines for hosts, how much of the 38 s was the coordinator's?
3. When every rank raises, at 24,576 and at 131,072 ranks, what takes the time now that a look is linear? Is a dark pod named?
