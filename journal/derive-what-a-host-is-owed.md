# Derive what a host is owed

## The problem

Independent model testers showed 17 cases against the pool that [convicts by test](convict-by-test.md). A failed spare trained, sound hosts
were drained, and fenced ones waited for ever. They came down to four assumptions:

| We had assumed | In its place |
|---|---|
| A diagnosis's hosts start and end together | Each member leaves once the ledger has its results |
| A queue that is edited beside the standings stays in step with them | The queue is worked out from the standings |
| One verdict is one outage | An outage is dated by its start |
| A host is fit until bad news comes | Good news ages, and one predicate reads it |

## When results are recorded

| Option | Records for three hosts | Outcome |
|---|---|---|
| At the group's end | 2 | The bug. A failure could wait an hour for its record |
| Each member's at once | 4, and 1 for the partners | Rejected. Sixteen suspects that pass within a second would take 16 slots |
| A failure at once, and passes together unless the site's command takes over 2 s | 2, or up to 5 | Chosen |
| Agents tell their results for as long as they are idle | 2 | Rejected. A partner that joins another diagnosis drops them, and with them a dead path |

## Where the job's command is kept

We first added it to the job, beside `code`. That broke `start FILE`, which sends a job back through the checks of a job file, and would have
broken any program that does the same. It is in the view, which leaves out fields that have their default.

## The property test

`tests/pool/test_any_history.py` runs the real decider with the agent's real `Tester`. Each seed draws 30 faults, shared outages, slow and
failed tests, reboots, restarts of the coordinator and commands. Before these changes 8 of its 24 seeds failed, each with a sound host
drained. None of the 24 placed a failed host there, so the tests beside it show that bug directly.

It gave commands only to idle hosts, so a second family adds fatal records, killed ranks, commands on holders, releases with no repair,
`restart`, `pause` and `resume`. That found [a loop of records](bugs/recovery/two-held-verdicts-took-turns.md). With it mended, 200 seeds of that
family pass, and 150 fresh ones of the first. The last release fails 7 of the second family's 24, each with a sound host drained.
