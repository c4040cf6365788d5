# Making CI steady

## The problem

CI failed three times in a row on code that had just passed elsewhere, each time in another test of real processes.

| Failure | Cause |
|---|---|
| A verdict gave step 6 for step 5 | The product kept only a rank's last three lost comparisons |
| Two short scenarios missed their limits | Each worker that got one scenario started all 33, four at a time on three cores |
| NCCL's group did not form in 8 s | [The product waited for a name server](bugs/training/a-group-waited-for-name-servers.md). Everyone who read the log had blamed load |

## Options

| Option | Result |
|---|---|
| Give scenarios 30 s of overtime, and slow tests longer limits | Tried in the refused work, and left out. It changes what the tests promise, and CI failed again with it |
| Fix Hypothesis's seed | Left out. What it draws and finds is a real failure |
| Run each scenario once, alone in its lane | Chosen |
| Run the stages in turn, after every install | Chosen. The oldest PyTorch had run beside 32 busy workers, for as long as `pip` happened to leave it |
| Mark the tests that read a real clock | Turned round. A new test would lack the mark, so `tests/lanes.py` lists the folders that read none, and all others get a lane |
| Give each lane and each launcher a session of its own | Chosen. Linux shares a core among sessions, and each rank has one. In the refused work, a process beside two busy sessions got 15% of its core, and 34% in its own |

A lane also has a network of its own, so its name servers fail at once. A failed test keeps its folder, and CI prints each assertion last.

## What it does not mend

Lanes share disks, memory and caches. They count cores, and neither quotas nor sibling threads.

## A worker that aborted as it exited

`test_a_world_of_more_processes_than_ranks_is_not_watched` failed once on a busy machine: a worker ended with "terminate called without an active exception".
It is PyTorch's own race. Two plain processes, with no firstfault, that exit straight after an all-reduce aborted in 0 of 100 tries, and in 20 of 48 once Gloo's threads
had idle priority and the main thread kept the interpreter's lock. With `destroy_process_group` first, 0 of 48 did. The test's workers now call it. The same abort ended one plain torchrun run of
`Trainer`, which an adapter's test compares with. DDP keeps its group alive, so those runs now exit without tearing Python down.

## A warning from a new FastAPI

FastAPI 0.173 came out between two runs of the suite, and warns of `docs_url=None`. `bench ingest` takes any line in a coordinator's log that it does not know for a
complaint, so its test failed in a fresh clone and passed everywhere else. The new `docs=` argument does not exist in older releases. With `openapi_url=None`, neither
0.172 nor 0.173 serves those pages or warns, so the API now has its own route for the schema.

## Three failures in one run, on the way to 0.4.0

All three had passed on the same commit elsewhere.

| Failure | Cause |
|---|---|
| A job was restarted before its first step | [A bug in the rules](bugs/verdicts/a-start-up-was-held-to-the-time-out.md) |
| `run` never said that its ledger was removed | A bug in `run`. It took hold of the data folder at its first look after the coordinator had made it, and looked twice a second. A folder that came and went between two looks was never missed. `run` now makes the folder itself |
| `benchmarks/year.py` asked for incident 10 of 9 | The benchmark drew its hosts at random, and posted the same undated Xid for each. Since 0.4.0 a released host that gets such a line again is diagnosed, with no incident. The line now has an uptime |

The first guess for the benchmark was a read from a coordinator that lagged, which was wrong. With the uptime it still failed at 60 incidents: it
took one plan for each fault, but a fault that comes before the freed spares are ready takes two. It now waits until the host has left. Without the
uptime it then failed at incident 20 with CI's very words, and with it ran through 200. So the full benchmark had been broken for as long as the rule
had stood, and its smoke test of ten incidents only seldom drew a host twice.

## The demo on a slow machine

With three times as much work as cores, the demo's 7 s were over before its replica had rejoined, and its test failed. A user's slow laptop would have
shown half the story. Its fault is now timed by steps, so the run waits for the rejoin: on one crowded core that came at 14.6 s.

In the same overloaded run, with cores also stopped at random for up to 0.8 s, `harmless.toml` failed once: the replica that is frozen until 8.5 s was not
back by the end, at 10 s. Its 0.5 s steps took up to 1.3 s. That limit is the test's own, and stays.

## A coordinator's API listens a little after it decides

The test of backups failed twice in many runs with "no coordinator answered", and the first time we found no cause. The second time its logs were kept: c2's API had listened
0.4 s before the others'. The job began, six batches were acknowledged and c2 was killed, all within that time. The test now waits for every API before it kills one.

## Two first posts

The audit once got status 500 from a coordinator that had just started, with `TypeError: unhashable type: 'Pattern'`. Two threads were building the classifier, and
wrapped the same method. A script that forces a collection within `update_wrapper` gives that very error, so it seems to be CPython 3.11's lazy `__annotations__`. The classifier is now
built under a lock. Building it before the API listens would have put off every start, and left other callers open to it.
