# A spare ran the last job's command in the new job

**Found by** an independent model tester, as upkeep-4.

**How it showed.** A spare was unreachable while the agents were restarted with a new command, and at `start FILE`. It came back, got a
place, and ran the old command.

**Cause.** Only `start` compared commands, and only those of the hosts that it heard.

**Fix.** The view carries the command's digest. Coordinators give no place to a host with another, and its agent starts no rank. The same
predicate now also passes over a host whose launcher is ending.

**Test.** `test_one_with_another_command_or_that_is_leaving_gets_no_place` in `tests/pool/test_readiness.py`, seen to fail without the fix,
and the case.
