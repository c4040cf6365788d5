# A switch was blamed, though a spare under it answered

**Found by** an independent model tester (blame-8).

**How it showed.** Two hosts under one leaf lost power. A third, which `spares add` had brought, was ready there. The verdict said that no host under that leaf answers.

**Cause.** The rules chose which idle hosts to probe from the bundle's job, which lists only the first spares.

**Fix.** The rules ask for the hosts under the switch, and the decider probes a few of those that the ledger knows. No bundle changes.

**Test.** `test_nor_if_that_spare_was_added_later` in `tests/virtual/test_switches.py`, seen to fail without the fix.
