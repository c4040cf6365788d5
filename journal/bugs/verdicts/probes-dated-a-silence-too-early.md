# A silent host was offered for a symptom from before its fault

**Found by** an old regression of the fuzzer's, once [a woken coordinator drafted later](../recovery/a-woken-coordinator-placed-a-lost-spare.md).

**How it showed.** One rack went dark, its ranks timed out, and then a second rack went dark. The verdict on the second explained those time-outs.

**Cause.** The silence was dated by failed probes, and those had begun to fail in their senders' own cut.

**Fix.** A silent host explains a symptom only if its heartbeats have also been missing for long enough.

**Test.** `tests/virtual/regressions/rack-dark-after-another-rack.toml`, seen to fail without the fix.
