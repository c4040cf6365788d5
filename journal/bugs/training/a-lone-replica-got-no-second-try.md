# A lone replica got no second try after an epoch's end

**Found by** an independent model tester (numbers-7).

**How it showed.** One slip of a million times was applied and saved.

**Cause.** The second try needed a verified loop, and a replica cannot calibrate alone.

**Fix.** It needs only that attempts can be repeated, as it always has beside twins.

**Test.** `test_a_lone_replica_tries_once_more_in_a_later_loop_too`.
