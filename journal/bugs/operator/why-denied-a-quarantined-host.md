# `why` denied a host that `status` named

**Found by.** An independent model tester, tools-k15.

**How it showed.** It said that no job had had the host.

**Cause.** A host became known by a job, the pool or an eviction, but not by being set aside.

**Fix.** That counts too.

**Test.** `tests/operator/test_refusals_and_texts.py`.
