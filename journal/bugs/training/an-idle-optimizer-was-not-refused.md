# An optimizer that nothing stepped was not refused

**Found by** an independent model tester (clients-k14).

**How it showed.** In an automatic loop, untracked optimizers and schedulers never took effect.

**Cause.** An optimizer was found only when it stepped, and any tracked scheduler or scaler answered for all.

**Fix.** Each automatic loop looks through the live optimizers, and schedulers and scalers are counted.

**A wrong guess.** Any parameter that only an untracked optimizer has is not enough: a script may train its head beside a
leftover optimizer of the whole model.

**Tests.** `test_an_automatic_loop_finds_an_optimizer_that_nothing_would_step` and
`test_one_tracked_scheduler_does_not_answer_for_another_optimizers`.
