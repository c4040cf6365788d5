# A second scheduler went unstepped

**Found by** an independent model tester (clients-n4).

**How it showed.** Beside a tracked warm-up, an untracked decay was not refused, and the rate never fell.

**Cause.** The guard counted tracked schedulers against optimizers.

**Fix.** An automatic loop refuses each live `LRScheduler` of its optimizers that is no part of a tracked object.

**What the fix broke.** An independent model tester found that a script which picks one from a dict of schedulers was refused (torch-p12).
A scheduler now passes if it is in a dict that holds only its optimizer's schedulers, of which one is tracked.

**Cost.** A forgotten one in such a dict goes unstepped. An unused one in a plain variable is still refused, before the first update, since
that script is line for line the faulty one.

**Tests.** `test_an_untracked_scheduler_beside_a_tracked_one_is_refused` and the test after it.
