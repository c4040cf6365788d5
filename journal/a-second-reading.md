# A second reading of changed checks, ended rows and deletions

## The problem

Slices, thinning, planned work, switches and a faster checker came in together, and their authors changed tests and checks as they went. A second reader, who wrote none of it, read those changes, every row that was said to be undecidable, and the code that deletes. This is by reading, unless it says that something ran.

## Rows

| Row | Judged | Why |
|---|---|---|
| A majority that restarted together waits | Accepted | A sound restart and one that would fork leave the same disks, and a planted member does fork. 0.3.0 promised no more |
| A hang in a declared pause, on a blind host in long steps, or within an allowance | Accepted | The first is outside the promise. The others have a pair that is alike for the whole minute. The allowance's pair first lacked waits for a thread and a child |
| The other late names | Open | Most have no pair, or one that runs for 12 s or is of another scenario. Agents could probe a path during a load |
| A rank that polls | Open | Its pair is two ranks that have both stopped, so a name would be true of either |
| `analyze` and a cut log | Open, and its expected failure is back | The files are the same, but `ambiguous` with one sound host is false in one of the two runs, whatever the summary adds. A lead would be true in both |
| A flip in a joiner's only twin | Refused at first, and accepted once mended | See below |

**The flip.** The first mend copied the twin's state only beside a leftover. Its tests all flipped a weight in the joiner's second update. We flipped one in the first, in a script whose only leftover was a counter for its log. On real processes both replicas ended with 1,231 in a weight, exit status 0, and a message that blamed the counter. Our first two tries showed nothing: one variable was never read, and one flip came a step late. Such a joiner is now always refused.

## Deleting and overwriting

| Find | Outcome |
|---|---|
| `job.export` took a folder with the same step's number for its own. After a rollback it kept the abandoned weights, in silence | Mended |
| That mend could delete both the old export and the new on an error between two renames, and replaced any program's checkpoint | Mended: one rename of the metadata, and only in a folder of ours |
| The ledger's notice and a bundle's age went by the wall clock, either way. One step of it would have deleted bundles with no warning | Mended: running time |
| Deleting bundles at all takes back 0.3.0's "every verdict stays replayable" | Accepted as a listed break |

We found no loss in slices, backups, rollbacks or the adapters' rotation. Two narrow cases have no test. Thinning may delete what a plan names, if the coordinators hear a cut-off writer that never hears them. And a writer that clears an incomplete checkpoint looks and then removes, while a former writer might just complete it. `folder_model.py` models neither slices nor thinning, and no kept folder has slices. The kept data, bundles and checkpoints of 0.3.0 were opened, and pass.

## Checks

| Change | Judged |
|---|---|
| The faster checker | Equal. A replica that has recovered from the starvation that ends last has recovered from the rest |
| A slow shadow may sit out, by `rank.seats` | Accepted. That is the ranks' rule, and what is judged is the decider, which goes by heartbeats. A planted decider that drops a seated replica is caught. The promise had not been reworded, and now is |
| `Withdraw` | A planted sound replica is caught. The audit let a healthy job have one, and no longer does. In other jobs it still judges only the plan that follows |
| The fuzzer skips its twin after a resize or a rollback | Tightened: it took the product's word, asked or not. Its check that evicted hosts have left still calls the product's `waiting_hosts` |
| The audit's `batches` | Tightened: it excused a step's worth of lost batches anywhere in a run |
| The two tests of thinned checkpoints | Accepted. The old ones demanded deleting what a live ledger may name. The new ones fail with no thinning, and one with no mark |
| The chart's tests | They were skipped in CI, where the manifests' had run. CI now gets Helm where it has micromamba |
| An expected failure over a whole test of planned work, not strict | Gone with its bug |
| The verifier's far ends, precedents and ranks outside the job | Only stricter |
| Light tests get two cores | Accepted. It is harsher, no test skips by its cores, and the simulator's tests, which pack by them, keep three |
| Packed ranks make up lost time | Accepted, but it eases packed runs: [a calm step is nominal by construction](a-packs-turns.md) |
| The simulated rank always reads by batch | It can be resized where a real script may be refused |

After this reading, the integrator changed one assertion. `test_scenario_passes` expected a standby's four ranks only where a scenario's name had that word. It now
reads the count from the scenario's file, and is as exact. Nobody else has read that.

The integrator, who did not write it, read the later change to `blame`. A wait for storage now excuses only a part of what it did, so the check is only stricter.
