# The webhook never heard that an incident of over a day was over

**Found by** an independent model tester, as quorum2-8.

**Cause.** A hook is dropped a day after it is due, and the recovery's was dated by the verdict.

**Fix.** It is dated by the recovery.

**Test.** `tests/operator/test_hooks.py::test_a_page_is_followed_by_word_that_the_job_has_recovered`.
