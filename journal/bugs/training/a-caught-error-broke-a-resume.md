# An error that the script had caught broke a resume

**Found by** an independent model tester (loops-16).

**How it showed.** A replacement went back to just after a corrupt file, and repeated 12 of 48 samples.

**Cause.** The error came again while the stream skipped items, and left it there.

**Fix.** A place counts errors, and so many are passed over on the way to it. Under a sampler, a batch that raises counts by
its indices, so it may also succeed the second time.

**Tests.** `test_an_error_that_the_script_has_caught_is_passed_again`.
