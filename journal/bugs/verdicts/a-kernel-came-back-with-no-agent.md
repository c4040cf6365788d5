# A dead host got no plan if its kernel came back with no agent

**Found by.** An independent model tester (blame-10).

**How it showed.** The host was named and paged. Its replica was still out after 200 s, with spares ready.

**Cause.** `Holds` took a verdict to be early until the rules found it again, whatever the ledger said.
Nothing waited for that replica, so no rule did.

**Fix.** A root that the ledger shows to have lasted is due. Its verdict stands while its replica is out and
its agent is down.

**Test.** `tests/virtual/test_lasting_roots.py`, the kernel that comes back.
