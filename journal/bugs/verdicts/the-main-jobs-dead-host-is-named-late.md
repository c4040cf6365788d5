# The main job's dead host is named late

**Found by.** Three runs of the main job at 76b38e08, on one machine of 32 cores.

**How it showed.** The dead GPU, the dead host and the hang were named after 1.2, 57.2 and 60.0 s; 0.9, 190.0 and 135.8 s;
and 0.7, 61.6 and 53.0 s. Each time the dead host first got a verdict that named nobody. In the first run the coordinators had
counted 21.7 s of its 57 s of silence. The second had one step of 153 s. One run at 6b3f4a1f had given 0.3, 51.6 and 50.4 s.

The same code gave 0.3, 50.7 and 49.6 s on another machine, which kept 4 to 12% idle in the storms. So the main job could not
be bisected, and the slow machine's histories were gone. The causes below come from small jobs that show the same signs when
their coordinators are held up for a second or two at a time. That they are the main job's causes is an inference.

**Cause.** A coordinator that reads no heartbeat for 1.25 s takes itself to have been deaf, even if it was only slow. Two things followed.

1. Since 5a0689e3 it then decides nothing until it has heard every host anew, or has listened for 2.6 s without a break. A dead
   host is never heard anew. So one that is held up every few seconds drafted no verdict, sit-out or plan at all. This was a
   regression, from the fix for plans that a woken coordinator made on old news.
2. Each such gap was taken off every host's silence. Probes and waits are the other two clocks, and agents that are held up
   take their own pauses off those. With all three slow, a verdict that named nobody came first. The release has this too.

**Fix.** Both concern gaps of under 5 s, and hosts that were missing before the gap. The coordinator does not wait to hear such
a host anew. And the gap is added to its silence, once the coordinator has read on for long enough to have heard it return
(3.25 s). A host that fell silent during a gap gains nothing from it, and longer gaps are as they were.

| Seconds from a host's death to its name | 509af6d8 | 9e085484 | First fix | Both |
|---|---|---|---|---|
| All coordinators stall for 2 s in every 4, in virtual time | 50.8 | 105, when the stalls end | | 51.8 |
| The same on real processes | | 105 | | 51.9 |
| Coordinators and agents sleep for up to 1.5 s at a time | | 69 | 67 | 50 |
| The same, for up to 2 s | | | over 88 | 59 |
| The same, for up to 3 s | | | over 88 | 74 |

**Test.** `test_coordinators_that_are_held_up_again_and_again_name_a_dead_host_in_time` fails without the first fix, and
`test_so_they_do_if_the_agents_are_held_up_too_and_have_no_count` without the second. `decider/test_roster.py` has the limits of each.

**Wrong guesses.** We first blamed a late prober's old answer, which also restarts a silence. With only agents and ranks starved,
the name still came within 59 s. We then wrote the second fix alone, and on real processes the stalled coordinators still took 105 s. That is
what showed the first cause. Measuring deafness by when heartbeats arrived would not do, since a front whose pipe is full
reports its reading in jumps. At first a host gained a whole gap or none of it. An independent model tester saw that this could
part two hosts that were lost together, so a host now gains no more than it was overdue. The table is from before that change.

**What is left.** A hang is still named late by agents that are starved with no sentry beside them, as the simulator's are. Plans
are late there too, since they need two clocks, and a verdict that names nobody can come a few seconds before the name.
