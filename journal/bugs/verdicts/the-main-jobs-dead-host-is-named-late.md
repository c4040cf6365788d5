# The main job's dead host is named late

**Found by.** Three runs of the main job at 76b38e08, on one machine of 32 cores.

**How it showed.** The dead GPU, the dead host and the hang were named after 1.2, 57.2 and 60.0 s; 0.9, 190.0 and 135.8 s;
and 0.7, 61.6 and 53.0 s. Each time the dead host first got a verdict that named nobody. The second run failed, with one step
of 153 s and 190 replicas training at its end. No sound host was named, and no acknowledged event was lost. One run at
6b3f4a1f had given 0.3, 51.6 and 50.4 s.

**Cause.** Not traced. A change since 6b3f4a1f is likely, and none was bisected. In the first run the coordinators had
counted only 21.7 s of the host's 57 s of silence. They leave out time in which they hear nobody, and begin again if a probe
is answered. In the third run the machine was down to 3% idle, with at most 3% stolen. A script read two histories on one
core as the second began.

**Fix.** None; it is open.

**Test.** `scenarios/tessellate.toml`, which CI does not run. Its checker passed the third run, though that verdict came
after 60 s.
