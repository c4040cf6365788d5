# How the last rows of wrong answers ended

A wrong answer is a false statement, or a sanction that the evidence does not support. A [second reader](checks-that-changed-for-0.4.0.md) had sent several of these rows back, since their "undecidable" answers were false in one of the two executions. So we tried a fix for each first. All runs are model-labelled.

## Fixed

**A frozen host beside a hang.** It waits in the same collective as everyone else, so no wait can show its freeze. But a stand-in with real-time priority cannot be starved, and heartbeats already said who has one. Such a host is now named at the stall limit: after 51 s in last-3, where it never was.

- Naming every such silence would also name a host whose agent and stand-in were both suspended some time before another's hang. So the job must have stood still since the silence began.
- A coordinator that has restarted never heard that host. It goes by whether all the hosts that it hears have priority.
- What is left is a stated assumption: nobody suspends both of them during a stall, and leaves the ranks running.
- With no priority the host stays a lead. A pair of runs shows that a starved agent leaves the same evidence.

**A slow host with no agent.** It was named once two rounds had passed with no meeting. Yet sound hosts take up to three times their twins' pass in the published traces, and every other rule allows that.

| Option | Outcome |
|---|---|
| Call the name true, since the job did wait for that host | Tried before, and rightly refused |
| Name it only at the time-out | Loses the minute for every such hang, even in steps of 1 s |
| Three rounds, or the time-out | Chosen. No host is named at 2, 2.4 or 3 times slower. Beyond that it is a real origin |

That has a cost. A hang there in steps of 19 to 27 s used to be named within the minute, and now has only its lead by then. In steps of 45 s the name comes after three steps, and not two. At exactly half speed there was also a verdict that named nobody, because the waiter's own last pass of 15 s counted as waiting. That clock now waits for one whole missed round.

**One end of a dead path.** Both ends were named only for two hosts of one replica. Over RDMA, every member's host is now a candidate. Listing an elastic job's twins would restart them all, and a list of over 16 says nothing, so in those cases the stuck host is only a lead, and its replica restarts unblamed. Over TCP nothing changes, since its counters show a drop.

**A thread that waits for a slow peer.** We set out to write the pair for an undecidable ending, and read the verdict that both runs got: "entered operations out of order". That is false if the peer's thread is merely slow. Worse, such a finding could not resume, so a sound job with a slow save lost both hosts at the stall limit, whatever its time-out. A circle of waits with a thread in it now names nobody, lists the hosts as leads, and gets the time-out. The cost is that no diagnosis follows a real hang there.

**A waiter that soon gives up.** `analyze` asked only how long the quitter had stood. If all the others had come within two steps, its impatience really is the origin. So it now also asks whether another host was later than that, or never came. A host whose time-out is followed by steps in its file does not count as one that never came: our first try lost a right name to that. Of 1,720 generated incidents, seven exact answers became inexact, with the culprit as a candidate or lead. Two of those at first lost a killed host altogether, beside another that was named, so such a kill is now a lead.

**A restart after a healed cut.** TCP was given its time only if a verdict or a probe remembered the cut. Now probes must rule a cut out, as they must for every other proof.

**`status` after a stir.** Calling a second stir a stall would be false in the first round of a pipeline with long passes. `quiet` gives the age of the last move, which is always true. It is shown while some host has stood since before the first stir.

## Found by running all the old scripts

| Script | What was wrong | Now |
|---|---|---|
| blame-12 | A rank's file came after 60 s. One look fell in the 0.3 s before its next operation, and saw a minute of stillness with no wait. With a noted record, the host was called broken | A report says how far into the stillness such a wait was last seen, and only the rest counts. Restarting the rank's clock would have hidden a rank that reads in a loop |
| core-c4 | A script's mismatch came in each new process's first step, where no operation is familiar. Every verdict was ambiguous, so three sound hosts were fenced every 20 s without end | A rank that was the odd one, and has not trained since, is so again on its new host. The third host makes it the job's error, as the manual says |
| site-check | The stall's deadline ran during a slow health check | It does not |
| Fuzzer, `outage` 61300018 | Ports that died as ranks computed were probed only once the job waited | They are probed at once: 5.3 s, from 6.1 |
| core-g1, verdicts-20, core-t1, core-e7, blame-13 | The scripts. A flap now gets a provisional verdict, a slow host passes its diagnosis, a rank that polls is a lead, a warm-up has an allowance, and no verdict comes at 49 s | Each has a set-up or a check that reaches its bug again |
| blame-2 | Six sit-outs gave no verdict, at a load of 50 | It passed at its one rerun. The cause is not proved. A starved neighbour's late heartbeat counts as a shared outage, which would explain it |

## Ended with no change

- **The last two holders.** The pair stands, and the seed that was an expected failure now pins its facts: the admitted joiner has no state, one replica saves, no step is lost, and the diagnosis finds the culprit. The checker is as strict as before, and still objects to that one restart.
- **`python -S`.** The manual of 0.3.0 excludes it. `PYTHONWARNINGS` can make such a Python import a module, but it changes every script's warnings, and would not help with operations outside the dispatcher. The verdict now says that no rank was seen to communicate.
- **A hang's margin.** It is wide because the fault comes after six steps, from which the usual step is known poorly. The figure is true, and the report says "under". The limit of 5 s holds once 32 steps are known.

## The last three

**A log that just stops.** Six lines in `Leads.completed` make such a host the first lead. We built that, and it changed 46 other answers. Six of those are an independent tester's folders, whose keys accept only `attributed` or `ambiguous` for a dead host whose log stops. We then looked for what tells them apart: the launcher's lines, the steps' stamps, a torn last line, trailing zeros. There is nothing. A whole set of logs less one file's last lines equals a dead host's, line for line, and a power cut tears lines too. A lead would take the name from the commonest case, to cover input that is not the job's logs and a fault with no trace. So the answer stays, and now says what it rests on. A second reader did not accept that as an ending, since `ambiguous` still says that the origin is that host, and the row is open. Writing the pair showed a second false statement: the verdict cleared the earliest and the loudest host, though either could be the origin. It no longer does.

**A rank that spins for its neighbour.** A wait in a custom kernel looks like a hang.

| Option | Outcome |
|---|---|
| Excuse only a spinning CPU | On a GPU that wait shows as a wait for the device |
| Excuse it only if a library such as NVSHMEM is loaded | A guess, which a site's own kernel defeats |
| Always a lead, if a host that it can talk to had stopped by then | A second real hang would never be tested, and would return to the pool |
| A lead, and at the stall limit a candidate beside that host | Chosen |

The cost is that two GPUs that hang together in one replica get one ambiguous verdict at the stall limit, where each was named after 11 s. In an unchanged script that goes for any two. Our first try also counted a host whose agent is silent and whose kernel answers, and so lost the name of a plain hang beside a starved agent. Such a host now counts only if its silence began just as the stall did.

**A replaced replica that trains on.** No coordinator is on a step's path, so a plan that no agent hears fences nobody.

| Option | Outcome |
|---|---|
| Call it undecidable: the cut came just before the plan, or just after | True of one record, but not of two |
| Ranks stop when their agent loses the coordinators | Healthy training must go on without a quorum |
| A sit-out first | The checker, the audit and the screens all take a sit-out for a replica that stopped |
| A `Withdraw`, and the plan once an agent holds that view | Chosen. The plan came 0.03 to 0.45 s later in the runs that we read, and the others regroup once, as before |

A replica with a dead process or device skips it. We got three things wrong at first. Ranks in a mismatch can finish no step either, and making them wait changed which replica looked stopped. Only a twin's agent could acknowledge, so with all of those dead the plan never came. And the report's history did not know the record, and failed on a verdict about a withdrawn replica.

## Late verdicts

- **No witness.** In a job of three hosts, one had no port and one was quarantined, so nobody probed the third until spares came, after 92 s. A dead GPU does not stop a host from probing. It is now named after 51 s.
- **Storage in a start-up.** An allowance is for work, and hid a dead file system for 300 s in one seed and 540 s in another. An agent now looks up the path on which its rank sleeps: 50.5 s in the first. Our first try looked up every path that a loading rank read, once a second, which at 131,072 ranks would add that many requests to the slowest part of a restart. It now does so only for a thread that has stopped waking.
- **The rest.** We proposed to end them all by their pairs. A second reader accepted three: a declared pause, an allowance, and a host with no agent in long steps. For the others the pair was of another scenario, or both of its ranks had stopped, or agents could have probed. We tried to think of an exact answer for a GPU that dies just before its peer's port does. Both hosts would be a true list, but it would restart a job that TCP's back-off is about to resume, to save 3 s.
