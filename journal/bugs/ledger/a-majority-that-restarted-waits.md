# Decisions wait after a majority has restarted

**Found by.** The project's own list of known bugs (K58). It cannot be decided safely, and a [mark in memory](../../a-mark-in-memory.md) does not change that.

**How it shows.** One coordinator of three is away. The other two restart together, or one restarts before the absent one is [excused](../../a-majority-that-is-up.md), or the excused one returns as another is lost. Nothing is decided until the absent one returns, or an operator runs `recover`.

**Cause.** A new life trusts no disk, since it may be an old copy, and must catch up from a majority without itself.

**Why no fix is possible.** For the first two forms we ran pairs of histories. In one, nothing was decided while c0 was briefly cut off. In the other, c1 and c2 decided a value, and c1 then came back on an older copy of its disk. The disks of c0 and c1 are the same in both, byte for byte. A member that trusts its disk decides in the first, and gives a slot two values in the second, with only one disk at fault. For the third form, a member that returns through one peer forks likewise.

**Test.** `test_a_sound_restart_and_one_that_would_fork_leave_the_same_disks` and `test_letting_it_return_through_one_peer_would_fork_with_one_lost_disk`, beside the test of the wait itself in `tests/ledger/test_excusals.py`.
