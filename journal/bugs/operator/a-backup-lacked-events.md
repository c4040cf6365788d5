# `backup` exited 0, and its copy lacked acknowledged events

**Found by** an independent model tester, as upkeep-3 and upkeep-4.

**How it showed.** With `bulk-0` a link to a larger disk, the copy had 0 of 200 events. With one byte gone bad where no search had been, it had 199.

**Cause.** The walk did not enter links, and the copy passed over whatever it could not open. The check read only the ledger, and only from its snapshot on.
"Could not look" was taken for "nothing there".

**Fix.** The walk follows links, and fails on a folder that it cannot list or a link that leads nowhere. It leaves out `lost+found`. The check reads every record
and every segment of the copy. Damaged events give status 4, and the copy is kept, since it may be the best that there is.

**Cost.** A backup reads its copy once more.

**Tests.** `tests/coordinator/test_backup_contents.py`.
