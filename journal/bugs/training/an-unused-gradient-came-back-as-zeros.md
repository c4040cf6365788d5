# A replica that came back had zeros where its twins had no gradient

**Found by** the generated loops (`--flat`, seed 31180).

**How it showed.** A loop added up two steps for each update, and had experts that some batches do
not use. After a replica had sat out, the optimizer stepped an expert that no batch had used, on a
gradient of zeros. Its moments and weights moved, and the job exited 0.

**Cause.** A gradient whose version the passes leave alone may be one that they write by address, as
a CUDA graph does, so it was never set to None again. A carried gradient of an expert that the next
batch did not use was taken for one of those. A copy from a twin then only zeroed it.

**Fix.** A carried gradient counts as written by address only if its contents have changed. The same
mistake held for one that had been applied and kept: where a twin that keeps gradients has none, it
is now shelved, so it still comes back if a graph writes to it.

**Cost.** One comparison for each carried gradient that a step leaves alone.

**Test.** `test_a_gradient_that_one_batch_left_alone_goes_once_its_twins_has`.
