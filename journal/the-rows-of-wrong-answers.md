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

## Still open

**A log that just stops.** Six lines in `Leads.completed` make such a host the first lead: name nobody if every listed host has only a gap of the kind `stops`. We built that, and it changed 46 other answers. Six of those are an independent tester's folders, whose keys accept only `attributed` or `ambiguous` for a dead host whose log stops. They hold the same evidence as the expected failure, so no rule passes both. Rewriting those keys would ease an outside check, and would take the name from the commonest case, to cover one that needs a cut at exactly the last step and a second fault with no trace. We left it.
