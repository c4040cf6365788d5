# A hang got no verdict until an allowance that no script had declared ran out

**Found by.** An independent model tester (site-K68, training-K69, site-end; K61).

**How it showed.** A replacement that hung as it started, a lead that hung in an export, and a rank that hung after the
last loop went unnamed for 5 minutes, 10 minutes and a day.

**Cause.** Sound work in those places makes no move either, so reports could not tell the two apart.

**Fix.** The kernel can. A rank is dormant if its main thread has not been switched to for 40 s, its other threads and
children use under 5% of a core, and it stands in the script's own code, waiting for no file. After 50 s its host is
named, if it alone is so and a twin has got further. The plan still waits for the allowance.

**Test.** `tests/attribution/test_scope.py` and `tests/agent/test_waits.py`. The three scripts now pass.

**What else was tried, and costs.** A verdict on any long stillness would page for every long evaluation. CPU time alone
is too coarse for an upload or a poll, which context switches do show. A hang that spins, as in a CUDA wait, still looks
like work, and one replica that only sleeps for 50 s is named until it goes on.
