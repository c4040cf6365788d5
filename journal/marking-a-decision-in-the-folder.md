# Marking a rollback in the folder

## The problem

Runs may share no ledger, so a new run goes by the folder. The folder learned of a rollback or of `start --fresh` only from a claim, after the first step. [Six ways to end a job sooner](bugs/checkpoints/the-next-run-undid-a-rollback.md) each brought the abandoned history back. The plain use of a rollback, to mend the data and go back, was one of them.

## Options

| Option | Result |
|---|---|
| The new lineage claims as its ranks join | A prototype passed three of saves-1's four forms. The model finds the fourth, a full disk (`MarksARollbackByItsClaim`). It cannot help record-1, where no rank joins. A claim by every rank would also blind the check that all hosts share the folder |
| Refuse to train without an intent | The job fails, and the next run still resumes the abandoned history |
| Write to the folder first, and record the plan afterwards | A coordinator that dies in between leaves a rollback that nobody confirmed |
| **A mark that is only a name, by whoever hears first** | All six cases pass |

The last three were weighed before any was built. The mark is a hard link to an intent, in a folder that exists, so it needs no block. Its name has the epoch, so it is ordered among the claims, and the first later claim supersedes it. It fences nobody, and may be made any number of times, however late.

Three parties make it:

- An agent. Coordinators already ask agents to look in the folder, and now do so from the plan until the job trains. That covers ranks which take minutes to import.
- Each new rank, before it loads. One that cannot is refused.
- The ledger's next job, whose view keeps the rollback's epoch for as long as the ledger holds the checkpoint that it named.

A fresh job has no folder that the ledger knows of before `join`. So `start` gives the same job `--fresh` again, if it has neither trained nor saved.

## What is left

Under `firstfault run` the ledger ends with the run. If that is killed within about a heartbeat of the plan, nothing has been marked. The `rollback` command then fails, unless it was told not to wait.

A mark is made only for a checkpoint that is whole. If that and all before it are deleted afterwards, the next run is refused and names the mark, since neither step 0 nor the abandoned history was asked for.
