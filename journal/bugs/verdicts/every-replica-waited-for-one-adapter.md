# Every replica stood still for one adapter that dropped the job's traffic

**Found by.** An independent model tester (the rest of blame-15).

**How it showed.** The host was named and only its replica restarted, but the others did not train for the 50 s until
then.

**Cause.** Only failed probes made a host seem cut off, and these passed. Heartbeats told of stuck connections, but only
the rule for flaky links read them.

**Fix.** A host also seems cut off if connections between it and two or more others have been stuck for two settle
times, none of those has another stuck path, and no probe explains it. As before, it sits out only once all the others
wait.

**Test.** `test_the_others_train_on_beside_an_adapter_that_drops_only_the_jobs_traffic` and the next, in
`tests/virtual/test_indistinct.py`. On real processes, with `--patient`, the replica sat out after about 4 s, and its
host was still named at 52 s.

**What else was tried, and costs.** We feared that sitting out would close the stuck connections, and so lose the proof.
It did not. One such path alone, as in a job of two hosts, still holds everyone until its verdict: nothing shows which
end is at fault.
