# Three ways to call a collective were not refused, and reached nobody

**Found by** an independent model tester (trainers-8).

**How it showed.** A contrastive loss trained 0.045 from DDP, with status 0.

**Cause.** Only fifteen names in `torch.distributed` were replaced, and any caller within PyTorch
passed.

**Fix.** The process group's methods refuse too, and look past the frames that only pass a call on.
Our first try took its own wrapper for a framework's line, and let `torch.distributed.nn.all_gather`
through. `SyncBatchNorm`, which would see a world of one, is refused as well.

**Test.** `test_every_collective_by_any_import_meets_the_other_replicas_or_is_refused`.
