# Verdicts that said more, or less, than the evidence

Each of these had a rule that filled a gap in the evidence with the likelier story. Where new evidence was cheap we
fetched it, and elsewhere the verdict now says only what holds for every story.

| How it showed | Cause | Now |
|---|---|---|
| A chain said that a rank waits for one that had completed the operation | The other was out of sight, and the job does not say whose messages a rank lacks | The link says that the other has not been seen, and has no `on_rank`. Dropping the link was simpler, but left a dead host's chain with no wait |
| A host frozen for 40 s was charged with the shared pause before it | Its last report dated the stall | That counts only if someone has waited for it since before its silence |
| One end of a dropped RDMA flow was named alone | A dead receiver leaves the same waits | Both ends are named, but only where RDMA carries traffic. Over TCP the counters would have shown the drop, so the answer stays exact |
| A stuck mount named nobody | A file that no host can read leaves the same wait | The host's own agent and three others look the path up. Asking only the others was our first idea, but they can also look up a file that is merely locked |
| A rank whose checkpoint child had died named nobody | Any pipe counted as a file | A pipe of which only the rank holds an end is its own wait |
| A returning switch got "the job has been held up for 68 s" | A connection in back-off was a lead of that age, and dated the stall of hosts that trained | No stall is older than its suspects' last move |
| A frozen host went unmentioned beside a hang | Its agent may only have been starved | Every verdict lists such hosts as leads. It is still not named |
| A kill and an Xid on one host gave two unrelated verdicts | The record was on its way as the first was given | The second refines the first |
| With a 10 s time-out, the last rank out of `init_process_group` was named while name servers were silent | It was stuck in an operation that its peers had finished | That operation gets 50 s |
| A first pass of 55 s on the device got every host named | Each was stuck in its own group's operation, and no rule compared the groups | Separate groups that are all in the same operation are one cause |
| A short hang in a shared evaluation was charged with that evaluation | Agents keep three pauses, and forgot the newest of four if it was shortest by a hair | Of pauses that are about as long, the oldest goes |
| Racks were named from a default of 16 hosts | | No default |

A stuck connection to a server still names nobody and waits for the time-out. Moving its replica once would mend a bad
connection, but would restart a sound replica for every slow download, and nothing tells the two apart.

The pairs in `tests/virtual/test_same_evidence.py` used to compare only what agents saw. They now also require the same
verdicts and plans in both runs, and that those are true in both. They replace the expected failures that asked for a name
which only the simulator knew.
