# A coordinator that is behind

## The problem

An earlier run at 131,072 ranks named dead hosts after up to 19 s, gave two hangs of three no sit-out, and called a
training job stuck six times. All of that came after a dead rack and the loss of two coordinators, so the guess was that one of
those left something behind. The code of 0.3.0 did likewise on machines: a hang sat out after 18 s and was named after 75 s,
and a dead rack's plan took 109 s beside idle spares.

Neither the rack nor the restart is the cause. They only add work.

## How it was found

Work is free in virtual time, and the tests of starved coordinators pause them whole, which the roster notices. Nothing had a
coordinator that runs all the time and reads too slowly. `tests/virtual/behind.py` puts a front's own backlog before each core,
and reads it at a fixed rate, so that one pass over a dozen real agents takes as long as one over 16,384 would.

A host was *unheard* after 2.5 heartbeats, and a heartbeat that followed such a gap was doubted, since it may have lain in a
queue. The gap was measured from when the deciding process took the last one. So once a pass took over 2.5 periods, every
heartbeat followed a gap. No move was believed, so the job seemed stuck. No late rank was believed, so nobody sat out. And no
heartbeat could take the cheap way for calm ones, which kept the pass long.

Four replicas of two hosts, 10 s steps, and heartbeats every 0.5 s. One run each; seconds after the fault.

| A pass takes | Fault | Before | With ages by how far it has read |
|---|---|---|---|
| 1.5 s | Hang | No sit-out, and the job stood for 60 s. Named after 20 | Sits out after 3.6, named after 13 |
| 2.2 s | Hang | No sit-out, and the job stood for 85 s. Named after 22 | 3.6, 14.5 |
| 2.2 s | Dead host | Named after 51 | Named after 8.3 |
| 2.2 s | Dead port | Named after 7.5. Then "the job is stuck", while it trained | Named after 5.8, and nothing else |
| 6 s | Hang | Not run. With 5 s, no sit-out and no verdict at all | 4.6, 37 |
| 6 s | Dead host | Not run | Sits out after 12, named after 17 |

The simulator's checker did not object to the false verdict, since it names nobody. The tests assert the answers themselves.

## Options

| Option | Result |
|---|---|
| More patience as the backlog grows | Not built. Probing already has such a slack. It would be one more clock that must guess at the backlog, which is known |
| Date each heartbeat by its arrival | Not built. A coordinator that is behind would hear nobody in time, and hold no report current, so it would be safe and useless |
| Age all that hosts say by how far it has read | Kept. It lives a little in the past, and subtracts that from how long a stall has lasted |
| Let it propose after its peers | Built, and removed. Coordinators fall behind together, so it only added a second |
| Pass heartbeats that tell of a failure ahead of the rest | Built, and removed. They overtook their hosts' own reports, which then never counted as current. With 2.2 s passes a dead port was named after 18 s, and a hang not at all |
| The same, once a host's reports went on its turn | Built, and removed. Over four hosts, a dead one sat out after a mean of 4.8 s for 5.2 with 2.2 s passes, and of 10.4 for 10.1 with 6 s |

## What else kept it behind

| Cause | Seen | Change |
|---|---|---|
| Acks come late, so agents send their reports again, and each copy joined the front's queue | With 1.5 s passes the backlog grew by a second each second, and a hang got no answer. On machines the median ack took 5 to 46 s | One copy waits |
| A stall that the first 128 reports did not explain in time had 2,048 more hosts asked | Thousands of reports after each long step | Not while it is behind |
| Hosts that a restarted coordinator had yet to greet counted as silent | It asked for probes of 256 at a time, whose results went to every coordinator | Their clocks restart while new hosts come in waves |

The first of these hid the false verdict from our first replays: the coordinator was so far behind that it said nothing.

## Fronts that differ

The fuzzer's scenarios ran against such coordinators: 87 with even fronts had no wrong answer. Of 78 more, in about half of which
one front lagged by 20 heartbeats, two dropped a sound replica. Its old heartbeats showed it waiting where newer ones of its
twins had got through, and they were dated by when they were taken. They are now dated by how far all fronts have been read.

## A rack that was named twice

In two runs on machines, some of a dead rack's hosts got a second verdict after its plan. A coordinator that is behind reads the
last heartbeats of hosts that die together up to a pass apart, so they reach the stall limit apart. The plan took the first, and
the rest were followed as hosts that had left. With 6 s passes, three of four were named again. While it is behind, the plan now
waits about that long for the rest. It came 15 s later in that run, and the replica had long sat out.

## Far behind

Living in the past has a trap, which we met only at 20 s behind. A coordinator that had yet to read of a host's death still heard
that host, and closed the verdict on it as resumed. The calm that a closing needs is now counted in what has been read too. The
fuzzer had not found it, since it drew no such lag and looked for no false closing.

That far behind, a hang was named after 109 s, and a cluster's run with deciders 5 to 17 s behind took 92 s. We printed what the rules
lacked at each look of the first. The backlog explained 21 s. Three things made the rest, and each row has those above it too.

| Cause | Change | The hang is named after |
|---|---|---|
| | | 109 s |
| Any 1.25 s without a heartbeat taken was a pause. All was then doubted, and nothing drafted, until it had read past that: 22 s each time, and again at the next. `status` meanwhile said that it was not behind | A pause counts only if it is longer than the coordinator was behind already | 91 s |
| A heartbeat kept its host's place in the queue, and so overtook the report that it named. That report was then skipped, or never counted | A host's reports go on its turn, with its heartbeat | 75 s |
| It asked for a fresh report twice a second. The answers filled the agent's window of eight, so the latest never left the host | It waits for an answer before it asks again | 41 s |

The cluster's history was not kept, so that its 72 s were these three is likely, and not shown.

## Three finds at 131,072 ranks

That run's history is gone. So each cause is shown in virtual time, with the same records, and is only likely to be the run's own.

**A lone dead host shared an outage with sound neighbours.** Any heartbeat that was 0.75 s overdue counted as a neighbour's dropping
out, and so did both ends of any failed probe. One heartbeat held up for a second gave the false note. So did a neighbour that could
not reach some other dead host. A neighbour's silence now counts only if its kernel is silent too, or if no more is shown of the host
itself, as when a rack freezes. A failed probe counts only against its target, and for one that is heard, only if that prober cannot
reach the host either. Left: a frozen host beside an agent that is 1.25 s late, and both ends of an unchanged script's stuck path.
The first is an expected failure. It needs a host whose kernel still answers. To ask that both silences begin together would only narrow it, and to ask for a failed probe
of the neighbour's agent would miss a rack's brief freeze. Either risks calling a sound host flaky, where the false note only forgives one.
The run's false neighbours were all two places away, never one. We do not know why.

Three kills in a row on real processes then gave the note once more, with a neighbour that had died 38 s earlier. A host's neighbours are followed and probed
only once it drops out, so that neighbour's failed probes were new. A lapse is now no younger than its host's silence, or its port's outage.

**A dead host's verdict was dismissed, and made again.** A heartbeat is dated when it is read. A coordinator that was behind read the
host's last one after a quicker peer's verdict, found no suspicion in what it had read, and took the host to be back. Counting calm in
what has been read, above, was half of the fix. A return now needs a heartbeat that was taken after everything from before the
verdict had been read. It showed in 3 of 36 runs with coordinators of unequal speed, and in none of 21 where they were all as slow.

**A dead rack got two verdicts, and still can.** Failed probes come in reports, which can be read well before the heartbeats show a
silence. So `unreachable_host` names early those of the rack that have been probed, and `silent_host` the rest later. Only a plan
waits for company. With 20 s passes that end 23 s after the fault, three hosts were named 2 s before the fourth, and no verdict named
the switch. Making an early verdict wait would delay every lone host's by the backlog, so we left it as an expected failure.

We looked at it again. To ask that a rack-mate is shown to answer would settle the case in the test, where three hosts are named first. But the run
named one host first, and every lone dead host looks like that. So each would wait for one more round of probes, and both verdicts are true as they are.

**The first two mends were taken back once.** With the first, `test_its_replica_sits_out_and_restarts_only_while_it_has_yet_to_start_a_rank`
saw three sit-outs and plans where it allows two. We guessed that the false note had hidden a count of upsets. It had not. The third was a *refill*, which gave
the starved host its place again 0.03 s after a note that it had fallen silent. That host's agent had woken for 0.25 s. A spare that returns is ready 2 s after
its return, and a heartbeat vouches for it for 2 s, so it was ready for 0.25 s, though unheard for 1.75 s by then. Whether a coordinator looked in that window was
luck, and one record less in the ledger changed it. The 2 s now count only while the host is heard. The test is as it was.

## A bundle of one moment

The next run at 131,072 ranks named a sound host, with deciders 3 to 8 s behind. Its old report, of a wait, was in one bundle with a
peer's new one, which had ended that operation. The fuzzer then found the same kind by itself (`standby`, seed 91011).

A heartbeat vouches that a report still holds, for less time than a peer must have held still. We had aged that by how far all
was read, and taken it to be enough. It bounds how old a report can be, and not how *new* the one beside it is.

| Option | Result |
|---|---|
| Mend that rule | It is not the only one. Any rule that holds a still rank against a twin can meet it |
| Leave out a report until all that arrived before it has been read | Right, and slow: a host that reports every few seconds never counts. Hangs took 65 and 95 s at 20 s behind |
| Keep a host's last few reports, and take the one that held at that moment | Kept. Fronts date each report. If a heartbeat named it before it came, its predecessor's end is not known, and that one is dropped |

Each question now costs a whole backlog, even of a host whose front is quick. So a coordinator that is behind asks for twins'
positions as soon as a replica sits out, and for the suspect's ages along with them. Each of six faults is named within 60 s at 20 s
behind. A coordinator that is over half a minute behind cannot meet that deadline.

## Real coordinators on too few cores

`benchmarks/crowded_cluster.py` ran five coordinators and 16,384 light hosts on four cores of a busy machine. Each deciding
process got 0.1 core and each front 0.09, less than it takes to decrypt what arrives. They fell 60 s behind, said so, and recorded
nothing false in four minutes. We stopped it before they had answered the dead rack. With 256 hosts the whole script passes.

So the full size has been judged only on a cluster, with real agents. The first run after these changes was worse than before, for
two causes that are not the roster's: a chase of a peer's store that began again at each ping, and a verifier that walked every
rank. With those mended, every check held. The hang after the rack and the two restarts sat out after 2.3 s, and was named after
11.7. The rack itself sat out after 9.9 s and was named after 20, which misses the 6 s.
