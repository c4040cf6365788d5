# One file server's return hid another's loss

**Found by.** An independent model tester (reports-18).

**How it showed.** A host that still waited on one NFS server was convicted as silent.

**Cause.** The patterns did not capture the server.

**Fix.** NFS's server and Lustre's target are captured, and a loss is matched with its own return.

**Test.** `tests/analyze/test_reported.py`.
