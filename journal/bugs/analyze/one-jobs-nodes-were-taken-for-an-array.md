# One job's nodes were taken for an array's runs

**Found by.** An independent model tester, tools-t1. It came with [the fix for arrays](an-arrays-runs-were-merged.md).

**How it showed.** With `--output=slurm-%j_%n.out` and a restart that numbered the nodes anew, only the last node's file was read, and a sound host was named.

**Cause.** A rank that spoke in two files was taken to show two runs. A restart passes a rank from one node to another too.

**Fix.** The files are runs only if one rank speaks in over two thirds of them, which two nodes that swap their ranks also pass.
So they are not if their dates overlap, and each names one host at most and steps on after an error.

**A wrong first try** merged all tasks whose dates overlap. An independent model tester (tools-u3) showed a sweep's error put on another task's host:
`test_an_arrays_tasks_that_ran_side_by_side_are_runs_of_their_own`.

**Test.** `test_a_restart_that_moves_ranks_makes_no_array_of_one_jobs_nodes`, seen to fail without the fix, and tools-t1.
