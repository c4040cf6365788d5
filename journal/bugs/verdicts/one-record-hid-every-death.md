# One open fatal record hid every later death by a GPU's error

**Found by.** An independent model tester (blame-4, blame-5).

**How it showed.** While a verdict was held, a rank that died of its own ECC error got no verdict, even if the first
record was an idle spare's.

**Cause.** Any open record was taken to explain all such deaths. In the same way, any open fault or draft silenced the
rules for a hung main thread, for a job with no root and for a failed job.

**Fix.** A record explains a death within a step and 10 s of it, and only in its own replica, by a link's error, or with
like deaths on other hosts. The three rules go by their own part of the job.

**Test.** `tests/attribution/test_scope.py`.

**What else was tried, and costs.** The coordinator's own times of arrival would need no wall clocks, but after a
restart all records seem to have come together, for good.
