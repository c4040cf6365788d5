# One adapter that dropped the job's traffic restarted sound replicas

**Found by.** An independent model tester (blame-15).

**How it showed.** The verdict was ambiguous among three hosts, and the plan was a full restart.

**Cause.** Each stuck connection was judged alone.

**Fix.** A host with dead paths to several others, none of which has another, is named alone.

**Test.** `tests/attribution/test_scope.py`.
