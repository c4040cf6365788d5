# One job's nodes were taken for an array's runs

**Found by.** An independent model tester, tools-t1. It came with [the fix for arrays](an-arrays-runs-were-merged.md).

**How it showed.** With `--output=slurm-%j_%n.out` and a restart that numbered the nodes anew, only the last node's file was read, and a sound host was named.

**Cause.** A rank that spoke in two files was taken to show two runs. A restart passes a rank from one node to another too.

**Fix.** They are one job's nodes if no file names two hosts, and one that shows a restart overlaps another in time.

**A wrong first try** merged all tasks whose dates overlap. An independent model tester (tools-u3) showed a sweep's error put on another task's host:
`test_an_arrays_tasks_that_ran_side_by_side_are_runs_of_their_own`.

A second asked that a rank speak in over two thirds of the files, and that both files show the restart. The same tester broke each half (tools-u6, tools-u5).

**Test.** `test_a_restart_that_moves_ranks_makes_no_array_of_one_jobs_nodes`, seen to fail without the fix, and tools-t1.
