# Checks that changed with the fixes

Each was read by a model that had not written it.

| Check | Why it changed | What its reader found |
|---|---|---|
| The audit's `hearing` | It failed the short audit in 2 of 3 runs, when the only stepping host's agent had been killed. `unheard` was then true | The old check was wrong. The new one is looser in that case alone, but still excuses up to 5 s even if the agent is back sooner |
| The simulator's scope | An error with no root now restarts only the replicas that it killed, where it restarted all | Looser than needed. It now applies only to findings that name no host. It counts an exit of any cause, and a planted bug was added later |
| The audit's scope | It was widened for the same plans | It trusted the verdict's own ranks, and the audit injects no exception. The change was undone |
| Two tests of `analyze` | A host with no logs, and a damaged dump, no longer convict | Still exact, but they ask for less |
| `run`'s escapes | A file now gets a rank's bytes unchanged | Looser on purpose. A new test checks a terminal |
| Observe-only stops nothing | It asserted that a job's end stops no rank, which was a bug | Weaker: what was left would pass under any policy. Two tests now run under both policies, one of the agent and one of the decider. Nobody else has read those |
| Two worlds of the ledger's model | One was wrong, since one disk of two is no minority | Its replacement and another new world never finished, so neither is a proof |
| The script for K1 | A thread now writes checkpoints, so the old one could not set up | Fair, but it no longer covers the survivors' look at the folder |

The script for clients-7 now restarts its lone coordinator before it adds a third, as the product requires. Nobody else has read that change.

## With the second set of fixes

| Check | Why it changed | What its readers found |
|---|---|---|
| The script for K64 | It wanted six ranks to train on five usable hosts | The old demand was impossible. The new one also checks who is named, but waits 90 s for the recovery, where it waited 3 |
| The ledger's model, with an excused member that is retired | It never finished | Narrower, and now in the suite. The wide world is kept as a manual run |
| Six cases of `analyze`, with a missing dump or a worker that Ray lost | That evidence could convict a sound host | Still exact, but they ask only for an ambiguous verdict |
| `run`'s output to a pipe | Control characters are escaped again, as released | Looser for the pipe. The rank's log is now checked for every byte |
| Two tests of sit-outs | A panel now judges a cut, where two probes did | Their workload had changed, and both are back as they were. The dead path now passes, since two hosts that reach both ends rule out a cut. The other is an expected failure: its two probers may be the ones that are cut off |
| The script for tools-10 | Its restarts reused a store's port | Its timing changed. The clash itself is the open case tools-port |
| The fixture of real disks | A disk that was never repaired now bars `recover` | Faults began later, so the first moments after a start were not covered. Its timing is back, and the test of `recover` runs both before and after the repair |
| The script for ledger-18 | It forks the ledger on purpose, by a `recover` over two copies, which is now refused | It passes `absent_lost`, and checks what it did before |
| The script for ledger-r7 | It went on filling the lane after a refusal | Its workload changed. It is back as its tester wrote it, and passes |
| The count of a post's events | A line that must convict may be stored twice | The count was dropped. It is back, with exactly those lines added |
