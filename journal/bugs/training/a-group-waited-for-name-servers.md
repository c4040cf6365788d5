# A slow name server held every twin as NCCL's group formed

**Found by.** CI, as K88.

**How it showed.** `test_a_twin_that_stops_as_the_group_forms_hangs_nobody` failed on PyTorch 2.11. Before any planted fault,
all four hosts were suspected, since their ranks "never finished form all_reduce #1", and the job restarted whole.

**Cause.** We first blamed load, since that stage had no lane. But the same log showed quick steps and tests around two
formings of over 8 s. The stage also had no network of its own, so it alone could reach a name server. NCCL formed through a
`TCPStore`, which looks up each connection's name and waits for the answer. A name server of our own that dropped queries for
9 s, from the fifth on, gave CI's verdict word for word.

**Fix.** The twins pass NCCL's id through the Gloo group that they already have. Each sets one id at most, so the store
exchanges on its first `set` or `get`. The stand-in for NCCL now uses the store as PyTorch does: the first twin only sets,
and the others only get.

**Test.** `tests/pytorch/test_nccl.py` checks that no `TCPStore` is made. With that name server, the old code failed and the
new passed.

**Costs and limits.** A replica of several ranks still starts through a `TCPStore`, which its script may use. With a name
server that never answers and an 8 s time-out, its hosts were suspected in `init_process_group`.
