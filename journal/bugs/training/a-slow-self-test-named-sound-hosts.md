# A slow self-test of NCCL named sound hosts

**Found by** an independent model tester, as cuda-6.

**How it showed.** The test may take 120 s, but after 50 s all its hosts were named. With a time-out of 60 s, the job never trained.

**Cause.** The test declared a long section. A rank that is loading, and has an operation pending, is given no such allowance.

**Fix.** Twins exchange a word twice a second while their children run, and each exchange is now a move. A twin that stops still
stops them all, so it is found as soon as ever.

**Test.** `test_a_rank_is_seen_to_move_while_a_twins_child_is_slow`.
