# Slow links and switches

Compute times leave waits out, so a slow link was invisible, though fleets report more of those than slow GPUs.
Verdicts also named racks from a guess of 16 hosts each.

## What to time

| Option | Why not, or why |
|---|---|
| Each operation's last arrival and end, by timestamps | Clocks differ by 50 ms, and a sum takes 240 |
| Each rank's wait, against its twins' | A host that computes slowly makes every other wait, so this names the wrong ones |
| **The least wait in a group** | The last to arrive waits only for the network. It needs one clock and two numbers a step |

We first meant to hold a group only against twin groups. But a job with one stage has one sum and no twin, and a slow
rack that holds a whole replica slows every stage's sum alike. So a group is also held against its own past. That cannot
tell a link from congestion, and so it names nobody, and only starts the transfers.

On real ranks, the wait is only the part of a sum that the backward pass did not hide. With every port at 20 Mbit/s the
example's waits stayed at about 10 ms, and with one at 5 they were 120. We took the first for a bug, but that job was not slowed.

## Who sends the transfers

Ranks could use the job's own transport, but only at a step's boundary, with every replica waiting. A second process with
NCCL needs a CUDA context on a GPU that is full. So the agent runs a small TCP process, by the same path as a diagnosis.
The price is high: it cannot see a fast RDMA port at a quarter of its speed.

A starved host must not look like a slow link. Linux counts the time that a socket had data in flight, and the time that
the receiver's window held it. In 0.25 s on loopback:

| Case | MB/s | Held by the receiver |
|---|---|---|
| No limit | 1,500 | 13% |
| The receiver sleeps 10 ms between reads | 103 | 47% |
| A limit of 400 Mbit/s | 49 | 3% |

We had guessed that a starved receiver would show nearly 100%, and had meant to draw the line at half. Delayed
acknowledgements count as the network's time, so it is at 15%. Any other result is a floor, which can clear a link and
never name one.

At 4 Mbit/s, transfers of 0.25 s over equal links differed enough for a survey to run all four laps, though it did not name
a link. A transfer now goes on for up to a second until it has sent 8 MiB. The first version also listened on the probes' port,
which a host's first rank holds. Only the run on real processes showed that.

## Which pairs

All pairs at once would fill each uplink, and make large racks look slow. One pair at a time takes hours. A ring that
visits each rack and pod once has at most two transfers on any uplink, and takes two or three turns at any size.
Two laps in different orders name any one link of a test site of 24 hosts, slow one way or both.

A first rule named a switch if no link below it was cleared. Generated cases broke it at once: with two slow racks, a sound
one between them was timed only against those, and its pod was named. Each link below must now be shown slow against a
cleared one.

The fuzzer found another wrong answer in 3 of its first 62 runs. A rack's uplink was slow while all but one of its hosts
were dead or had no agent, and we named that one's port. Such a verdict is now ambiguous, and the verifier refuses the other.

A survey first took in the whole job. But a busy machine or a storm can slow any one of 208 groups, and 3,072 hosts then
answered five coordinators. It now takes only the slow groups, a few at a time.

No record orders a survey. Coordinators work out the same pairs, and an agent keeps each result for 20 s, so five
coordinators cost one transfer.

## Switches

Slurm's files for a fat tree list each leaf under every spine, so the topology is not a tree. Each host has a set of switches
above it, and a path's uplinks are the difference of two such sets. With no topology we name no switch, since a guessed
rack sends an operator to the wrong cabinet.

## A switch over several slow links

Two slow ports in one rack and the other rack's uplink were named as their pod, with sound hosts in
it. A slow transfer had counted against every link on its side that was not cleared. I first blamed
the rule that counted hosts timed only within the pod. Without it, 38 of 15,108 combinations of up to
four slow links still named a sound host. Whichever of a side's links is slow, the hosts behind the
narrowest of them are behind it, and a transfer shows no more than that. With that rule, none did.
