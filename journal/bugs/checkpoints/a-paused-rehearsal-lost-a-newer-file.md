# A paused rehearsal lost or moved a real run's newer file

**Found by** a review of what a paused rehearsal can do. It is what was left of [two](a-rehearsal-took-a-newer-file-for-its-own.md)
[earlier](../training/a-late-rehearsal-put-back-an-old-file.md) fixes.

**How it showed.** A real run wrote a file between two of a rehearsal's writes, and no copy was left. If it wrote after the last, the old file was
put back over it.

**Cause.** Once a rehearsal had written a path, it took every later version for its own.

**Fix.** The end of `torch.save`, of safetensors and of a rename can be seen, so the file's size and time are noted there. A version that has
no such note, while no write of the rehearsal's is open, is another's. It stays in place at the end, and is copied to `displaced` before
a later write. A version that nothing is known of is copied too, within a budget of 256 MiB.

**What had failed.** The earlier attempt took Python's `close` for a write's end, but a child may hold the file. Such a write now stays open for good.
So does a rename of a draft that is still open, as `NamedTemporaryFile` invites, and any file with a second name.

**Cost.** A script that rewrites a small file leaves its versions in `displaced`. If other native code replaces a file that the same rehearsal had saved by
`torch.save`, that is taken for another run, and the original is in `displaced` and not in its place.

**Left.** After a plain `open`, a newer file is still moved to `displaced`, and one that comes between two writes is lost if it is over the budget.

**Tests.** `test_a_rehearsal_that_ends_late_leaves_a_newer_file_in_its_place`, whose last case is an expected failure, and the two after it.
