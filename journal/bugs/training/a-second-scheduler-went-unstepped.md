# A second scheduler went unstepped

**Found by** an independent model tester (clients-n4).

**How it showed.** Beside a tracked warm-up, an untracked decay was not refused, and the rate never fell.

**Cause.** The guard counted tracked schedulers against optimizers.

**Fix.** An automatic loop refuses each live `LRScheduler` of its optimizers that is no part of a tracked object.

**Cost.** One that the script builds and keeps, but means never to use, looks the same and is refused too (torch-p12).

**Tests.** `test_an_untracked_scheduler_beside_a_tracked_one_is_refused`.
