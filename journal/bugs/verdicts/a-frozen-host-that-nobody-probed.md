# A frozen host that broke the job was not named if no coordinator was up

**Found by.** An independent model tester (rules-m7). [A fix for starved
agents](an-agent-that-slept-past-the-time-out.md) had brought it in.

**How it showed.** Every process of h1 was stopped for 20 s, with a time-out of 10 s and the coordinator down. The
verdict was `gave_up`, and named nobody.

**Cause.** A host's report of its own pause counted only if a probe had missed its kernel. A kernel answers for stopped
processes.

**Fix.** The report also counts by elimination. A rank of another host waited out its time-out in an operation that no
other host owed, no waiting ends at an unreported rank, and no other host is silent, suspected, just reconnected or has
had an outage.

**Test.** `test_a_host_that_was_frozen_while_nobody_probed_it_is_named` and the two after it, in
`tests/attribution/test_rules.py`. The tester's script passes, and starved seed 3091 still names no sound host.

**What else was tried, and costs.** The expected failure had only two reports, with which a third host could have been
the hung one. That scene still gives no verdict, and the test now has the reports that the real run leaves. Two hosts
that freeze unseen are still not named. One whose agent and sentry alone were starved is named if something that left no
trace held up its operation for a whole time-out just then.
