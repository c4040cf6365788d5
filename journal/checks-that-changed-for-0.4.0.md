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
