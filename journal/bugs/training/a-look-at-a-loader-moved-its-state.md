# A look at a stream's loader moved its saved place

**Found by** an independent model tester (clients-t6).

**How it showed.** A script logged `next(iter(loader))` once. After a restart, its unchecked stream lost 38% of a pass.

**Cause.** A `StatefulDataLoader` shows the state of its latest iterator, which was the script's. The [earlier
fix](an-evaluation-reset-a-stream.md) covered only persistent workers.

**Fix.** A pass puts its own iterator back before it reads or takes a state.

**Options.** Doing so for a wrapper that is its own iterator would undo a `reset()` that the script meant.

**Tests.** `test_a_look_at_its_loader_does_not_move_an_unchecked_streams_place`.
