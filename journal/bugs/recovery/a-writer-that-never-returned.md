# A checkpoint was passed over because its writer never returned

**Found by** reading, as K17: it is what [an earlier fix](checkpoints-that-no-agent-saw.md) left.

**How it showed.** Ranks saved steps 40 to 80 with no agent to tell of it. The site lost power, and their hosts stayed off. Spares went on
from step 20.

**Cause.** A plan must never load what was saved after it. The only proof of "before" was the writer's own word that its ranks had ended.

**Our wrong guess.** We had written that no fix without clocks exists. That holds only if nobody looks in the folder until the new ranks do.

**Fix.** Look before the plan. The ledger learns the folder's path with the job's first step. While a writer is silent, the coordinators ask
three other agents at a time for the latest complete checkpoint there, which then comes in heartbeats like any other. Whatever a
coordinator has heard of was saved before its plan, so the plan names it, and no rank's rule changes.

| Other option | Why not |
|---|---|
| Compare files' times with the plan's | Some file systems stamp with the client's clock, and any clock can be set back |
| Each idle agent looks all the time | Every spare would list the folder for ever, and a host with no disk forgets the path |
| Hold each full restart for a look | A hung mount would delay every restart. A verdict on a silent host already leaves the stall limit for looks |

**Test.** `test_a_checkpoint_from_before_the_plan_is_loaded_though_its_writers_never_return` in `tests/decider/test_writers.py`, and
`tests/agent/test_folder_looks.py`. `tests/bugs/recovery/writer_never_returns.py` shows it on real processes: the job now goes on from step 80.

**Cost.** Each heartbeat of a host with ranks carries the path. Agents now list the folder, a few times a second in all, while a writer is silent.

This left [a writer that had yet to be missed](a-writer-that-fell-silent-as-it-saved.md).
