# A second reading of the changed tests of the operator's tools

By a model that wrote none of the change.

| What changed | As strict as before? |
|---|---|
| `test_a_job_that_allows_no_restart_is_never_restarted` expects the Job to be marked for a deleted pod | Not quite. It stopped at the mark, so it never saw a marked job that had ended, which is just the kind that others start again. It now follows that job through its stop, and asks for no start |
| `test_follow_drains.py` expects `release --eviction` for a host with another reason too | Yes. The old form kept that host out by leaving it alone, and the new one pins the option that lifts nothing else. A host that still drains, or that another evicted, is still left. Its `sinfo` now answers only `--all`, which is stricter |
| `attribution/test_switches.py` looks for the spare in `needs.neighbours` | Yes, with `virtual/test_switches.py`. It pins the exact set, but no longer shows that the spare is probed. With `MAX_NEIGHBOURS` at 0, two tests there fail |
| The other changes in `tests/kube`, `tests/operator` and `tests/config` | They only add tests, or give a stand-in one more field |

The reader changed one test, and nobody else has read that. `test_a_job_stops_before_the_grace_of_a_pod_ends_whose_eviction_is_refused` had no refusal in it, and so pinned [a bug](bugs/operator/a-short-grace-stopped-the-whole-job.md). It now has one, keeps both its assertions, and also checks the second before.

The lead developer, who wrote none of it, read this tester's own change to `test_a_job_stops_before_the_grace_of_a_pod_ends_whose_eviction_is_refused`. It keeps both assertions under a real refusal,
and a new test pins the case with none, so it is as strict.
