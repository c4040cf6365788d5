# An evaluation on the training loader reset its stream

**Found by** an independent model tester (clients-q5).

**How it showed.** The script read its loader between loops. After one kill, that replica lost the rest of every pass.

**Cause.** A loader whose workers persist has one iterator, and `iter` resets it.

**Fix.** Between a stream's reads, that reset starts another iterator in its place. The stream's next read puts its own back.

**Options.** Hiding the iterator would make `loader.state_dict()` start workers and show the wrong place. Reading up to the place again
would double every pass.

**Cost.** Each such evaluation starts workers of its own.

**Test.** `test_the_script_may_read_a_streams_loader_whose_workers_persist`.
