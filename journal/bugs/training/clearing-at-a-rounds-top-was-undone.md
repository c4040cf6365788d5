# Clearing gradients at a round's top was undone

**Found by** an independent model tester, as steps-1.

**How it showed.** With no fault, each update had the sum of all steps' gradients so far.

**Cause.** The last step's gradients were set aside before the script could clear them, and added back after the sum.

**Fix.** They are set aside only as the first batch begins, and dropped if the script clears them before its backward pass. [Rounds of one
batch](../../rounds-of-one-batch.md) has the options.

**Test.** `test_every_division_gives_what_plain_pytorch_does`.
