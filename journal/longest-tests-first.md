# Starting the longest tests first

## The problem

CI took 42 minutes on 32 cores, and the aim is 25. It ran four stages in turn, after both installs and the lint. Nothing recorded how
long a test takes, so any stage could end with one long test and nine idle lanes.

## What the time goes to

All three were measured beside other work, which held the load between 30 and 130, so they are upper bounds.

| Stage of 0.3.0, with two features added | Tests | Seconds, summed | Longest | Minutes |
|---|---|---|---|---|
| Untimed, 28 workers | 3,622 | 7,539 | 316 s | 6.2 |
| Real time, no cluster, 10 lanes | 2,982 | 1,961 | 36 s | 3.8 |
| Real processes, 10 lanes | 784 | 15,572 | 241 s | 27.7 |

Half of the second stage was `test_streams.py`, which waited for its loaders' workers to time out.

## Options

| Option | Result |
|---|---|
| Sort by duration, with xdist's `load` | Not used. It hands each worker two tests in a row, so one gets the two longest. It also spreads a module's short tests over all workers, each of which then builds its fixtures |
| Deal the long tests into the runs that `worksteal` starts from | Chosen (`tests/longest_first.py`). It needs no scheduler of our own, and what is stolen is the short tail |
| One queue for every test that keeps real time | Chosen. It saves one collection and one tail |
| Lint, and install the oldest PyTorch, beside the untimed tests | Chosen. Both end, and the disk is synced, before any test keeps real time |
| Cache bytecode | Chosen |
| Lanes of two cores | Not kept yet. With nine lanes of three, one sample showed the machine 69% idle, so this is the gain that is left. But a job of six hosts starts six PyTorches at once, and no limit of a test may change. A narrower lane needs repeated clean runs first |

These were not timed one by one, since each timing needs the whole machine for half an hour.

## Races

`pytest --shake` slows each sync by 5 to 50 ms, and takes one of a lane's cores away for 0.2 to 0.8 s, about every 6 s. It does so with a
process of real-time priority. Stopping processes by signals was the first idea, but the signal that wakes them would also wake one
that a test has paused.

Two whole runs of the real-time tests beside other work served as a hunt. Of about 7,800 results, 11 were failures. Each came from a change
to the product that its test had not followed, and none from a race.

## Wrong guess

We took the stages' tails for the main cost. But the real-process tests add up to about four hours of lane time, so in ten lanes no order brings
them under 20 minutes.

## Result

One run in a fresh clone, on an idle machine, took 36.4 minutes with about 550 more tests: 5.3 for the untimed tests, 27.8 for the one queue,
and 2.0 for the oldest PyTorch. So the 25 minutes are missed, and what is left is the lanes' width.

## Lanes by need

`--record-durations` now also counts each test's CPU time, in a control group, since killed and orphaned processes escape `getrusage`. One run of the
long real-time tests took 15,064 s of lanes and 20,484 s of CPU. That is 1.36 cores a test, so lanes of three are 55% idle, and not the 69% that one sample had shown.

| Option | Share of lane time on two cores | The long tests' minutes, by arithmetic |
|---|---|---|
| Ten fixed lanes of three, as before | | 25.1 |
| Each test takes three of the 32 cores as it starts | | 23.5 |
| The same, and two cores for a test that averages under one | 18% | 22.2. **Chosen** |
| Two cores under 1.5 | 46% | 19.9, if none grew longer. Their start-ups already fill three cores, and no limit may change |
| The untimed tests at idle priority, beside the others | | Not tried. It would save about 6, but they share disks and caches with clusters that keep real time |

We had guessed that two thirds of the time was light. It is not: most tests start four to six PyTorches, and those imports are the CPU. The simulator's tests keep
three cores whatever they use, since it packs its processes by the cores that it has, and so fewer would change their workload.
