# An `itertools.chain` kept a part of an item in hand

**Found by** the developers, as what was left of [loops-43](a-part-of-an-item-was-kept-in-hand.md).

**How it showed.** `chain.from_iterable` split a stream's fourth item over two steps, and nothing was refused. A fault between them would lose a part.

**Cause.** Readers were found by their frames, and a chain has none.

**Fix.** When a loop first reads a stream, the heap is searched for chains whose source leads to it. One is refused once an attempt takes
a part that an earlier one had left in it.

**Options.** A second run, as for generators, would itself lose a part wherever it showed nothing. A chain's source is not taken for its parts,
since `chain(islice(a, 3), b)` moves through that and loses nothing.

**Cost.** One search of the heap for each stream in each loop.

**Tests.** `test_a_chain_that_splits_only_a_later_item_is_refused` and the one after it.
