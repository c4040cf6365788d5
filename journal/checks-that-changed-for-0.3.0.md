# Checks that changed for 0.3.0, and who read them

Five independent model testers, who wrote none of the changes, each read those of one area: the launcher, the pool, the ledger, PyTorch,
and the rules with `analyze`. The pool's developer also read the audit's. They judged most as strict or stricter. These are the rest.

| Change | The reader's finding | What followed |
|---|---|---|
| A new file of tests took the name of an old one | Eight cases of the waiter's log rotation were lost | Restored |
| The audit's `scope` and `aside`, after three false alarms | They excused a root that had not moved, and an origin that had been cleared | Tightened, and read again |
| The audit was to accept a diagnosis where it wants a verdict for a repeated post | More lenient, with another workload | Left out, so the full audit still fails on that open bug |
| Two bug scripts got a long diagnosis, and a flood a declared section | Each left out the default path | Put back |
| The late regressions became expected failures | They no longer needed any verdict within 60 s | That is asserted again |
| `Site.ask` waits for a confirmed answer | What it returns is stricter, but a wrong stale answer is no longer seen | Kept. A stale answer may be old by the API's own terms |
| Scenarios run one to a lane, launchers have their own sessions, and one DDP script imports early | The same assertions, under less chance load | Kept. See [steady CI](steady-ci.md) |
| The breaker's test no longer fixes the order of spares | As strict on the breaker | Kept. That order was a race |
| Two slips of numbers claim `origin`, and no longer `fault` | A weaker claim, with the swap now asserted | Kept. A sound script can leave that evidence |
| Generated loops may repeat a batch in the step after each checkpoint | That bound cannot fail if every step saves | Tightened later |
| NaN in most replicas holds no step only with a scaler. Merely building a default sampler is not refused, and a smaller optimizer is not regrouped | Each follows a change in the product | Kept |
| A host that reports its own pause is named only if a probe missed it | The old scene no longer names it | Kept. It is a known issue |

Nobody read the few changes that answered these readings, except the audit's. The maintainer read two later ones as being as strict:
`longer_stranger.py` also accepts a coordinator that has rejoined with all its records shown, and UTF-16 with no mark now names nobody.

## The second pass

Three more independent model testers read the changes to the launcher and `analyze`, to recovery and the rules, and to PyTorch. These
were weaker. The pool's developer read promise 4's list of plans with no root, and found it no weaker than the brief.

| Change | The reader's finding | What followed |
|---|---|---|
| A host that is tested only by spares behind a bad switch stays a suspect | The expected failure wanted probation at once | Kept, as a known issue |
| Tests of a repeated undated post now send it twice before the release | They no longer run the trigger that they were filed for | Kept. A second fault leaves the same posts, and the old trigger is an expected failure |
| An unnamed plain total after a restart is in doubt | It used to stand | Partly mended, and a known issue |
| Two replicas outlive a flipped weight | It lost its comparison with plain PyTorch | Restored |

## Four that had stayed eased

| Check | In its old form | Now |
|---|---|---|
| A host at which brief dead paths keep meeting may be called flaky (K107) | The two runs with a lossy link fail `blame`, for the host that has that link | Put back. Those two runs assert that this is the checker's only objection |
| A mismatch is not timed until a new process reaches it (K94) | None of the 21 saved runs with a mismatch is newly late | Put back |
| A dead path to a host that has left the job is not timed (K94) | One saved run is late, for a path that stops no rank | Kept. The strict form is an expected failure in `test_strict.py` |
| A plan may come 4 s after its verdict (K108) | It fails, since the verdict now comes before the stall limit | Kept, likewise |
| A diagnosis is enough in ledger-f4 (K105) | It asks for what the README lists as open | `--convicts` is the old form, as a known case |

## The third pass

Three more independent model testers read the changes after 9e085484: to the core and the simulator's checkers up to eb1d1621, to the
tools up to 49d5f8e0, and to PyTorch up to d3f2d28f. These were weaker.

| Change | The reader's finding | What followed |
|---|---|---|
| A test that an undated Xid of an earlier boot is dropped was deleted | Its claim is reversed, which let tools-s5 in | Kept, since core-q4 shows a real fault lost so. Dated records were mended, and the rest is a known issue |
| A lossy link's test expects one objection of the stricter checker | It asks the same of the product | Kept |
| Three tests of added totals use a form that still needs a guess | No replacement is run with a plain `total +=` | Kept. A full restart is |
| `test_phases.py` no longer counts the groups, and pairs of runs leave out frozen agents | Narrower | Kept |
| Two new tests of rehearsals went from "put back" to "kept in `displaced`" | Eased, with the behaviour | Kept. Putting back undid other programs' edits |
| Tests of packed logs skip a packer that is not installed | Otherwise stricter | Kept |

A fourth independent model reader read the later changes. A new test of `stop` now allows the stall limit, which follows from core-s2.
`test_guards.py` calls `Automatic.end` by its new name, and `test_averages.py` collects
garbage before each run. Neither changes an assertion.

## The fourth pass

Five more independent model testers read the changes after c8066413: to the core, the outside check and the simulator's checker, to the
tools, and to PyTorch. These were weaker.

| Change | The reader's finding | What followed |
|---|---|---|
| The main job expects only its roots to stay out of the job, and each whole replica to leave in its first plan | Stricter on the plan. But a sound host that was swapped out may now serve again, even while an unused spare is ready | Kept, since [the pool promises that return](bugs/recovery/a-swapped-host-served-as-a-spare.md). A test now holds the order of spares |
| The outside check times an early plan by its own clock | Looser only where the stall had really lasted the limit, and it has a new bound | Kept |
| The outside check expects a diagnosis after a kill that no stand-in saw | It no longer notices a stand-in that never starts | Kept. Its summary counts such roots |
| `test_and_though_a_spare_is_free` became an expected failure | Its fix lost steps, and was undone | A known issue |
| The expected failure for a change through `.data` that is sent to a joiner was dropped | As strict in outcome: the copy is still torn, but a test on real processes shows that it does not count | Kept |
| The outside check reads its last ledgers [at rest](bugs/verdicts/the-outside-check-read-a-moving-ledger.md) | As strict for any lasting loss. A ledger that is short in only one reading is forgiven | Kept, with the reader's own proposal of 10 s for a lag |
