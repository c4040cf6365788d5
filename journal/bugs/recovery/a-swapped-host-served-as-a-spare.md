# The main job took a swapped host's return for a failure

**Found by.** One run of the main job, whose checker said "h1232 should have left the job". An earlier run had passed.

**How it showed.** The first plan moved h1232 to h1247 to 16 spares, for h1234's dead GPU. The third plan, 269 s later, gave its 16 places to `spare32` to `spare47` without `spare34`, and to h1232. Four seconds after that, `spare34` was a ready partner in a diagnosis.

**Cause.** The expectation was wrong. A sound host of a swapped replica goes back to the pool, and is used once no unused spare is ready. The job has exactly the 48 spares that its three plans need. `must_leave` asked that no swapped host hold a rank at the run's end, so it also asked that all of the last 16 spares be ready at one instant of a storm.

The history does not say why `spare34` was not ready. Its agent reported no event in that run. In the verdict just before that plan, 44 hosts' clocks looked over a second slow, which is time in transit on a machine with no CPU to spare. So we infer a late heartbeat or handshake. A copy with 8 hosts gives the same plan when one spare is unheard for two seconds.

**Fix.** None in the product: waiting for that spare would have delayed a plan that had a sound host to use. Each root stays under `must_leave`. All 16 hosts of its replica are under `must_swap`: the first plan after the fault must leave each with no place, and none may run a rank of that replica at the end. The old check would have passed a replica that left over several plans, and the new one does not. It allows one thing more, which is a sound host's later service in another replica. Both recorded runs meet the new expectations.

**Test.** `test_a_swapped_host_may_serve_another_replica_as_a_spare`, and a case of `test_an_expectation_that_is_not_met`.

**Wrong guess.** That the planner prefers a used host to an unused spare. h1232 came last, after every spare that was ready.

**Second reader.** An independent model tester accepted the change, and noted that the new check allows that service even beside a ready, unused spare. The test's first arm holds that order instead: with no spare late, the old expectation must pass.
