# A repost convicts at a coordinator that lacks the first copy

**Found by.** An independent model tester (again-d9). It stays open.

**How it shows.** One gateway is paused while two dated fatal lines are posted and their host is released. The second
line, posted again at that coordinator, quarantines the host.

**Cause.** [The search for a voided copy](a-log-posted-in-other-pieces.md) reads only that coordinator's disk.

**Why it stays.** No fix has been tried. Refusing the post until the store is confirmed complete would let a sick bulk
lane keep a new fatal record out, which is worse. The search would have to ask the peers.

**Test.** `tests/bugs/again-d/repost_where_the_copy_is_missing.py`.
