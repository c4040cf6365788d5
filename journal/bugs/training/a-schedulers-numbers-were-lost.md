# Hand-written schedulers lost their numbers

**Found by** an independent model tester (loops-19, loops-20, loops-21, loops-22, loops-23, loops-24).

**How it showed.** After a full restart the last rate was 0.01743 or 0.00026, for 0.00212.

**Cause.** Only an `int`, `float` or `bool` in the `__dict__` of an object that held the optimizer and no model came back.

**Fix.** Slots, NumPy's numbers, lists and dicts count, and so does a holder of the groups, or of the model if it has a
`step`. A constant that equals the loaded rate was taken from the optimizer, and gets its first value. A form that is still
missed meets [the check of the update](a-restarts-update-was-unchecked.md).

**What the fix broke.** An independent model tester found that a trainer with a `step` got its twin's shard or was refused,
and that a restored dict was no longer the script's (torch-m3, m9, m4). A holder of the model now counts only for the numbers
that it sets rates from, and containers are filled in place.

**Tests.** tests/pytorch/test_schedulers.py.
