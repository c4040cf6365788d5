# Open verdicts, and whether any rule could do better

**Found by.** The developers and the fuzzer (K25, K36, K42 to K46, K53, K59 to K63, K69, K74).

**How it showed.** Each is a late or inexact answer in the README's known issues. Most were said to leave the same evidence
as a sound run, and nobody had run the two. Of those that we then tried, [the blind end of a
path](the-blind-end-of-a-dead-path.md), [a download](a-stalled-download.md) and [a stalled
agent](a-hang-and-a-stalled-agent.md) turned out to have fixes.

## Shown with two runs

In each pair every agent ends with the same positions, waits, stillness, outages and failed probes. Most run for a minute after the
fault, and the rest until about when the answer is given. All but the last are in `tests/virtual/test_same_evidence.py`.

| One run | The other |
|---|---|
| A GPU dies with no record as it waits for a hung rank | It does not die |
| A rank would enter a wrong operation, behind a hung stage | It would not |
| A rank hangs in a declared pause that all share | It does not hang |
| Every rank hangs at one point | They pause there, undeclared. So either the hang gets no verdict, or the healthy job gets one |
| A pass of 55 s hangs | It takes a fifth longer |
| A blind stage hangs | Its neighbour's GPU dies |
| A rank hangs, and all other hosts are blind | They all pause |
| Three hosts of five hang at one point | They pause there, undeclared. Three of eight are named |
| The only host that trains hangs | It pauses |
| A blind host hangs in steps of 45 s | It runs at under half speed |
| A rank hangs in its first round, while `status` says `training` | It takes the step that the site configured |
| One host's mount is stuck | A server is stuck that only this host reads from |
| A host is suspended, and its kernel answers | Only its agent is, and its waiter's GPU dies |
| Two hosts are suspended past the time-out, with no coordinator up | Only their agents are, while their ranks wait for storage |
| A host is suspended before it starts its ranks | Only its agent is |
| A fabric drops a flow that no probe or counter shows | The receiver's GPU dies |
| A rank hangs as a first pass of 30 s begins | That pass takes 2.5 times as long |
| A rank hangs behind a storage stall | It only waits too, and its agent cannot see for what |
| Two members enter a wrong operation that is new to all | The third does. The two operations' names are swapped |
| A port with no counters dies as its host loads | An unused port goes down, and the path from its only prober dies |
| A GPU dies, and 7 s later its peer's port is down for 44 s | That peer's link fails one way first, and TCP backs off |
| A rank polls a hung device (`tests/agent/test_waits.py`) | It polls for a file |

A pair shows that no rule could do better with what agents report today. New evidence could part some, such as a probe on the
job's own transport, or a try of the file from another host.

The pair with the failing link is of an unchanged script. In the simulator's elastic job, as in seed 12200119, one field differed:
the sound rank says whose message it still lacks. A real rank knows that only in the library's own operations.

## Shown on real processes

Each ran once, as two nodes under `firstfault run` with Gloo and a 600 s time-out. We compared the positions in the stored reports
after about 50 s, and they differed only in their times. These have no test.

| One run | The other |
|---|---|
| Rank 0's main thread hangs on an `Event`, while its saving thread rightly waits for rank 1 | Rank 0 rightly waits on an `Event` for that thread, and rank 1 has skipped its save |
| Under `python -S`, rank 0 hangs and rank 1 waits for it in a sum | Rank 1 hangs, and rank 0 waits |

Our first try at the threads hung on a bare lock, and the reports did differ: only that main thread counted as still. A sound wait on a
bare lock should look the same, and we did not run it.

## Open, with an argument but no pair

| Case | Why it stays | Expected failure |
|---|---|---|
| A hang that spins, in an allowance such as a warm-up's, or beside a busy thread | A long kernel or a compilation spins too. It takes a reading of the device's progress, which the agent does not have. A slow warm-up gave no pair, since the simulator's slow rank waits inside an operation | `test_scope.py`, `test_waits.py` |
| A spare is cut off just before its plan | Its next heartbeat is not yet due. Waiting for one would delay every plan, and only move the window | `test_open_verdicts.py` |
| Storage stalls before an unchanged script's first operation (seeds 12300001 and 12300128) | A sound start reads files for minutes too, and must get no verdict | `test_open_verdicts.py` |
| A path dies while the job loads, and it is made to load again (seed 12200092) | No rank uses that path until the load ends, and it is named 1 s after that. The checker excuses only the first load, and we did not ease it | `test_open_verdicts.py` |

## A starved machine

Agents that run a twentieth of the time, in sleeps of up to 6 s, did not name a hung host within 280 s of virtual time. With their
sentries running they now name it after 54 s. If the sentry is starved too, nothing on that host shows that its ranks ran, and
counting the time would name sound hosts after a pause of the whole machine. Coordinators that are starved alike are also late,
and we did not work on that. Both are expected failures in `test_open_verdicts.py`.

Starved seed 3072 names a host whose agent slept through a 6 s time-out before it had started its ranks. A host that froze at that
moment has run exactly the same instructions.
