# A new lead began its average again

**Found by** an independent model tester, in the fix for trainers-14. No release has it.

**How it showed.** A callback filled a dict with copies of the weights in `on_train_start`, and
printed a line in rank 0. Rank 0 was killed. The new lead's average ended at -0.382, and its
surviving twin's at -0.366. Nothing was said.

**Cause.** The new lead runs such a hook again, and kept only its owner's own attributes. What the
hook did in place was done twice. So was a change of the rate, a metric's `reset`, and a hook on a
gradient.

**Fix.** `integrations/contents.py` puts back what the owner's containers, modules and own objects
held, and the optimizer's rates. The hook may still fill in what is empty. A hook that has hooked a
gradient is left alone, as one that changed the model is. Leaving alone each hook that changes
anything in place would be simpler, but one that also opens a file would then crash the new lead.

**What remains.** What such a hook does outside its owner is done again, as in a full restart. For a log
that it opens with `"w"`, see [the next mend](a-new-lead-emptied-the-log.md).

**Cost.** A new lead copies that owner's tensors, other than the model's, to the host, once.

**Tests.** `test_what_it_fills_in_place_and_the_rate_stay_as_training_has_left_them` and
`test_a_gradient_is_not_hooked_twice`.
