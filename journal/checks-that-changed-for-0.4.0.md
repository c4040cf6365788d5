# Checks that changed for 0.4.0, and who read them

This release ended many known bugs, and that changed or deleted tests in over a hundred files. Some bugs were to end as undecidable, or as outside every promise. Either is an easy way to hide one. So an independent second reader, a model that wrote none of the changes, read the whole diff of the tests, the audit, the simulator's checker, the verifier and the promises.

The reader asked two things:

- Is each changed check as strict as its promise? One that follows a deliberate change of the product must pin the new answer.
- Does each undecidable bug have two executions with the same evidence, an answer that is true of both, the safer action, and a sentence in the manual?

The reader ran a few simulated scenarios and pure tests, and no real processes. It read the mends too, and did not run them.

## Checks that were weaker

| Change | The reader's finding | What followed |
|---|---|---|
| The audit's `deadline`, and the script of a hang that hides a frozen host, took a lead for a name | Eased to end a bug. Its reason was false: a stand-in speaks for an agent that has stalled alone | Put back. The bug is open, and the audit still fails on it |
| The pairs of like runs let any slow host be named | That hid a wrong answer. A blind host at half speed was named at 138 s, where the manual said that nobody is | The waiver is gone, the pair is an expected failure, and a deleted one is back |
| The margin of a hang's cost could be 10 s, where it was 5 | A limit was raised to pass. Four seeds give 9.1, 7.8, 2.2 and 7.8 s, since the margin now covers more steps | The 5 s is an expected failure beside it |
| A late fault's stall counted a verdict from before that fault | One scenario needs that, and all got it | Only that one does |
| A port died at 19 s, not 5, so that an expected failure still failed | The old scenario, now named at 8 s, was in no test | It is a passing test |
| A starved agent's seed lost its assertion, and the expected failure moved to another seed | A seed was changed | Both seeds are expected failures |
| The script of an outage at a job's start named its folder | The workload was changed to pass | The old one is a case again. It requires a start from step 0, with the files left whole |
| Two folders of logs accepted the name or the first lead | That pinned neither | Only the lead is right |
| The test of added lines skipped incidents whose plain answer had become a lead | Cases were lost in silence, with no line of the guard changed | They are back, and pass |
| The flood test allowed any earlier verdict on its host | Too wide | That verdict must be provisional |
| An expected failure for an unverified loop was deleted, and an untracked average grew to two elements | Neither old case had a test left | Both have, and the manual names tensors of one element |
| Every line that the audit posts got an uptime | Its checks were the same, but it no longer posted an undated line | A host's first is undated again, and must convict. A new check, `repeats`, requires that a repeat fences it |
| The checker was to overlook a restarted replica when the last two holders disagree | In that seed the joiner is already admitted. It would also excuse a run in which the joiner broke the tie | Not applied. The bug is open |

## Checks that were kept

| Change | Why |
|---|---|
| The checker, the audit and the verifier allow proofs of 3 and 10 s | Only in a provisional verdict. Any other now needs 50 s and not 45. New checks time the page, and require a name in 6 or 15 s |
| Tests of policy assert who is paged, and time a plan from its fault | They pin the provisional verdicts too. Two faults that had been moved are back beside the moved ones |
| An exception beside a blind twin has its verdict by 50.1 s, not 50 | The deadline is now 50 s, the verdict comes at 50.05, and the promise is 60. The test now has both bounds |
| A Slurm node that is set down is named, where nobody was | That is true, since Slurm kills its rank while a twin trains. The test pins it, and that no step is trained again. The manual now says so |
| `analyze` gives a lead or `ambiguous` where it gave a name, and its score accepts a culprit among the leads | Weak evidence now gives a lead. Nearly every test pins one answer, and an ambiguous verdict without its culprit now fails |
| An undated fatal line gets a diagnosis, where it convicted or was dropped | Each test pins that, and dated lines still convict. The promise of no place until a release now has that exception |
| Ambiguous verdicts no longer quarantine a host that passes its tests | A sound host and one that hides its fault leave the same ledger, so only half of that promise could hold. "One more try" now follows an attributed verdict |
| Promise 4 lists a host that lost its disk among the plans with no root | The plan touches only that host's restart set, or is a marked full restart. It keeps a rank from starting twice |
| A comparison of numbers claims `origin` | The verifier is stricter: it refuses `fault`, and holds a lone name to the old proof |
| Scripts add `ignore=`, or test a refusal and then its remedy | These are breaks that the changelog lists, and each keeps its own check |
| The tests of the detector of averages, of reading `+=` and of putting files back are deleted | Their code is gone. Their successors refuse more, and let no real file change |

## Bugs that were to end as undecidable, or outside every promise

| Bug | Finding |
|---|---|
| A log that just stops gives its host as the only candidate | **Open.** The list is false if that log was cut |
| `analyze` names a waiter that gave up within two steps | **Open.** Only the undated half was fixed |
| One end of a dead path is named alone | **Open** for a collective of more than two hosts. It had become an assumption, but the answer is false in one execution |
| A script that differs in one replica for a while gets a sound host quarantined | **Open.** It had become a limit, against the promise that no sound host is left aside |
| A frozen host behind a hang; a slow blind host; the last two holders | **Open**, as above |
| Operations that are not watched | **Open**, and it has no test |
| Two hosts that froze while no coordinator was up | Holds now. In its first pair no coordinator returned, so both runs agreed by having no verdict |
| A line from around a release | Holds now. Its pair had an agent that was down, while the open case had one that was cut off. Both have a pair |
| An unchanged script's wrong numbers | Holds now that it has a test. They were never promised |
| A shared pause; a hang of all twins, most hosts or the only one; blind stages and controls; a port with no counters; a stuck connection; a spare that is cut off at its plan | Hold. The spare's runs compare only answers and plans |
| A rank that sleeps in one call for the stall limit | Holds. It really stopped, and only `origin` is claimed |
| A rank that polls a hung device is only a lead, where 0.3.0 named it | Holds by reasoning. Its pair compares two long sleeps, and no pair polls quickly |
| A log that was rotated away; a host that nobody reaches | Hold |
| A folder that nobody named; the step in flight; `recover` over a snapshot | Hold. The last two were in the promises already |
| Two disks of three; Slurm's first node, if the save fails; lines after a missed `break`; untracked plain values | Hold. The manual of 0.3.0 excluded each |
| A rerun's `job.write` before the loop | Holds. Keeping the file loses nothing |
| Wrong numbers that no known product shows; weights that part after a copy | Hold. For the first, training on is safer only because a sound job looks the same and may not be stopped |
| In collected logs: a second fault with no trace, like errors, a row of JSON, an odd NCCL version, a transfer, a late kill | Hold. Three use one set of files with two stated truths |

## What the reader got wrong, and what it learned

The reader first took a late scenario that had left the expected failures for a lost test. It had moved to a file of passing ones.

The developers' own lists of changed checks were nearly complete, and marked most of the looser ones. But two of the worst findings were not visible in any changed assertion: the slow host that is named, and the pair with no verdict. Both showed only when the reader printed each pair's answers. A test that two runs agree should also say what they agree on.

## The last changes

Another second reader, also a model that wrote none of it, read the changes after 98f9cfbe in the same way. It ran single tests, a few of them on real processes. The audit and the promises had not changed.

| Bug | Finding |
|---|---|
| A wrong weight is copied from an only twin | **Open** in a joiner's first two steps. The pair is real, but the product sees the difference, copies, and exits 0. Two steps later it refuses the same pair, which is the safer action. It holds for a replica that trains alone, where there is no evidence at all |
| Operations that are not watched | Holds for `python -S`. **Open** outside the dispatcher, which had no test. In the reader's, a sound rank that spun for its hung neighbour was named beside it, where the manual said that nobody is |
| The last two holders | Holds. The evidence is compared, one replica saves, no step is lost, and the checker is unchanged |
| A hang's margin | Holds. The figure is true, and the old scenario keeps its bound of 10 s. The manual now states the limit |
| A starved agent's replica sits out | Holds. One pair compared only its decisions. A test now compares what agents see, and that is the same |

| Check that was weaker | The reader's finding | What followed |
|---|---|---|
| A blind host in steps of 45 s is named by 140 s, and not 114 | Right, since a sound host at half speed leaves the same evidence by then. But hangs in steps of 19 to 27 s also lost their name within the minute, and no test showed that | Steps of 18 s pass. Steps of 24 s passed before, and are an expected failure |
| core-t1's rank hangs, where it polled | The workload was changed | The old one is a case again, and waits for the verdict that has a lead |
| A group that failed to form in a later lane now fails at its first link | No case had some links already made | One has |
| core-b7 wants no quarantine for a hang | Right, but it passed if the host was neither held nor tested | It must be a suspect, or have been diagnosed |
| In a test of `status`, a third host moves, where it never did | The workload was changed | The old one is back, and pins `quiet` |

| Check that was kept | Why |
|---|---|
| blame-13 sleeps 56 s | No verdict comes before 50 s, so the old set-up could not reach the bug. Its check is the same |
| core-e7 suspends its hung rank, and counts verdicts | A warm-up has an allowance. The bug was a `recurring_error` in place of the second name, and the new check refuses that |
| core-g1 allows a provisional verdict | The link really was down, and anything held against the host still fails |
| verdicts-20 wants a confirmed verdict, and no quarantine | A diagnosis does not measure speed, as the manual says. The bug was the cleared verdict |
| training-f6 and f13 leave out a witness's step | The manual of 0.3.0 says so. A stream that moved in that step would still fail |
| A starved agent's seed 3072 may sit out and restart | Only before it has started a rank, and exactly twice |
| The checker's `dropped` excuses an exit on a host that miscalculates | That replica has stopped, from the time of its exit |
| `wrong_steps` is observed in the sum | It no longer assumes that a patrol mends. The tests that pin its count are unchanged |
| A script that differs for a while gets a verdict | It claims only the origin. The quarantine was the bug, and has its own test |
| The abandoned call runs over the trees | It still fails without `end_threads`. The abort at exit that it first showed was Gloo's, and needs a GPU to try on NCCL |
| shell-5 wants its host replaced and tested, and not quarantined | A rank's own words support only `origin`, as the manual says. The bug was words that were forgotten, and the verdict must still have them |
| clients-8 counts only the first hook's posts | The other is an alarm with its own id. A retry that comes too soon still fails |
| tools-h5 accepts a refusal of its loops outside `job.phases` | Only before the second has trained a step, and with the remedy, whose own case is unchanged |
| Heartbeats stretch from 65,536 hosts, not 8,192 | A deliberate change, pinned on both sides |
| A test's workers destroy their group | The abort is [PyTorch's own](steady-ci.md#a-worker-that-aborted-as-it-exited), and comes after every assertion |
| Three scripts print a variable, and one adds `ignore=` | A variable that nothing reads is no longer sealed. The other is a listed break |

The reader also looked for what a paused process could do with files and sockets, and found no such fault. It found another in the frameworks' folders. Their turns counted saves by the step alone, so a replica that joined at a loop's end had an earlier turn than its twin's last checkpoint. Its final `save_model` was then dropped in silence. And no file of a draft was synced before an older checkpoint was removed. Both are mended.

A third reader judged the three changes that came after that. The count of a damaged scenario's hosts and the adapters' references were as strict. The script
site-9 no longer saw a host that was cleared after its diagnosis, and took any diagnosis for a pass. It now has the check that the reader wrote.

A fourth judged three changes that came with the runs on many machines. Merging each receipt once changes no result. Packed ranks now publish up to 0.5% of a step late,
which counts against the product's deadlines, but saves CPU, so packed timings from before and after differ partly by the harness. The quicker verifier had come to accept
a wait in a channel that also lists ranks outside the job. It refuses that again, with a test. A fifth found that the verifier had followed two new rules
further than they go: far ends for any ambiguous stall, and a rank's precedent with no majority. Both are narrowed. Their older forms, for one report and for a host's own precedent, are as released.

Both of the worst finds were in a clause that no test ran: half of a row's trigger, and a joiner where the tests had only zombies.
