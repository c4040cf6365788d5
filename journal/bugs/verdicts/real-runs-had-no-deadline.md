# A run on real processes passed with a late verdict

**Found by.** The developer who ran the main job.

**How it showed.** `firstfault sim run` said `ok` for a dead host that was named after 61.6 s, and later for one named after 105 s.

**Cause.** Only the fuzzer called the `deadline` check. Nothing held the main job to its 60 s.

**Fix.** Every run on real processes gets that check. It has no record of a hung rank's last move, so its clock starts at the
fault, which is stricter.

**Test.** `test_a_run_on_real_processes_fails_if_its_verdict_takes_over_a_minute`.
