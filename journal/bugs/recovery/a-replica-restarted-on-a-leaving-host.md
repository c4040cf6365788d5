# A replica was restarted in place on a host whose launcher was ending

**Found by** an independent model tester, as launch-m7.

**How it showed.** One `run` command of an elastic job got SIGINT. Its replica was planned on the same host, and the survivor waited for it
until the start-up time-out.

**Cause.** Such a host was unfit only once all its ranks had ended, and only for as long as it was still heard.

**Fix.** In a running elastic job it is unfit from its first word of that, until another launcher is heard there.

**Test.** `test_no_replica_restarts_in_place_on_a_host_whose_launcher_is_ending` in `tests/pool/test_readiness.py`, seen to fail without the
fix.
