# A rehearsal put back a file that it had unpacked itself

**Found by** an independent model tester (clients-t22).

**How it showed.** The script unpacked an archive and cleaned a file. The rehearsal put the raw file back, and the real run trained on that.

**Cause.** An archive gives a new file an old time, and only that time said whose it was.

**Fix.** A path that was absent when the rehearsal wrote it is never taken for an older file.

**Left.** Another program announces no such write. The time of the inode's change would show it, but a `chmod` or a new link sets that in a
real file too, which would then not be put back.

**Tests.** `test_nor_is_one_that_it_has_unpacked_with_an_old_time`, whose second case is an expected failure.
