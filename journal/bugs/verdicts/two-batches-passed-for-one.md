# Failures on different batches were blamed on the data

**Found by.** An independent model tester (quorum2-2).

**How it showed.** Two ranks crashed alike in neighbouring steps, each on its own batch. Both hosts were
cleared, and a third crash held the job.

**Cause.** Any replica's failure in the next step was taken for the lost batch, which only one replica gets.

**Fix.** The rule works out from the view which replica can have been dealt it, in the order that
`Course.deal` uses.

**Test.** `tests/virtual/test_lost_batches.py`.

**What is left.** Positions carry no batch. So failures in one step but in different views, and those of a job
with a standby, still pass for one batch. The same test file has both as expected failures.
