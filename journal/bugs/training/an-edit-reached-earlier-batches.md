# An edit reached a share's earlier batches

**Found by** an independent model tester, as steps-5, steps-9 and steps-10.

**How it showed.** A layer's gradient was scaled twice after a kill, or dropping one bad batch dropped its whole share.

**Cause.** Once a script had called `len()`, an edit after the last pass was taken to be for the round. An edit in a hook was taken for a part of the
backward pass.

**Fix.** Any edit makes rounds of one batch, and firstfault's hook runs ahead of the script's. [Rounds of one batch](../../rounds-of-one-batch.md)
has the cost.

**Test.** `test_every_division_gives_what_plain_pytorch_does`.
