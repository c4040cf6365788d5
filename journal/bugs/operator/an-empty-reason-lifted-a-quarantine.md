# An empty `--eviction` lifted a quarantine

**Found by** an independent model tester of the [new option](a-resumed-node-stayed-evicted.md). No release had it.

**How it showed.** `release --eviction "" HOST`, as from an unset variable, made a quarantined host a spare.

**Cause.** The option's default was the empty text, which the API takes for a whole release.

**Fix.** An empty reason is a usage error.

**Test.** `test_an_empty_reason_does_not_lift_everything_against_a_host` in `tests/operator/test_cli.py`.
