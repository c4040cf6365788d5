# Two streams shuffled alike

**Found by** an independent model tester (loops-2).

**How it showed.** Two shuffling loaders for mixup gave the very same batch in 120 of 120 reads.

**Cause.** Every stream of a replica had one seed.

**Fix.** A stream's number is part of its seeds.

**Tests.** `test_two_streams_shuffle_apart`.
