# Wider lanes for tests that fill theirs

## The problem

A test that starts eight PyTorches used 2.53 of its three cores on average, and failed in CI as they started. The cause was
[a bug](bugs/verdicts/a-start-up-was-held-to-the-time-out.md), but crowding is what drew it out. Lanes of two had the same risk: a test that
averages under one core may still start six PyTorches at once.

## Options

These are the recorded tests' minutes on 32 cores, by arithmetic. The first figure takes the busy part of a test to speed up with its cores,
and the second takes nothing to. The whole stage took 4.3 minutes more than the first row.

| Two cores for | Cores, over the mean use | Tests with over three | Minutes |
|---|---|---|---|
| A mean under one core, as before | Always three | 0 | 22.2 |
| No recorded test | Always three | 0 | 23.5 |
| Under one core, and under 10 s of CPU in all | 1.5 times | 115 | 23.7 to 24.5 |
| The same | 1.75 times. **Chosen** | 252 | 24.4 to 25.9 |
| The same | Twice | 371 | 25.2 to 27.4 |

It is the widest that keeps the stage near 30 minutes. A test with under 10 s of CPU has no burst to speak of, and 46 of the 127 narrow ones
stay so. The simulator's tests and the scripts keep three cores, since more would change their workload.

## What it does not mend

A mean hides bursts: a long, quiet test that starts eight ranks still has three cores. A test with no record has three too.

## As measured

The arithmetic was wrong. The first whole stage with these lanes took 38 minutes, where it had taken 26.5, and all of CI took 51. Other work had seven of the cores for its first
15 minutes, but later over half of the machine stood idle. No test failed for want of CPU. We kept the lanes, since a refused run costs more than the minutes do, so CI misses its
35 minutes by more than before.
