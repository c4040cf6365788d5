# An average that was made by `p.clone()` hid from the seal

**Found by** an independent model tester (steps-17).

**How it showed.** After one kill, an untracked average was exported 0.08 from the true one. Nothing was refused or
logged.

**Cause.** Any tensor with a `grad_fn` counted as an activation, and exempted its whole name for good.

**Fix.** A tensor whose graph only copies weights is no activation. Nor is one that is changed in place, or made from
the one before: each survey leaves a note in its graph's node, which keeps no memory alive. A name is exempt only if all
its tensors are activations.

**What failed.** A prototype exempted no `grad_fn`, and so refused an output that a module only keeps. A note on a
view's own node was lost, since PyTorch makes that node anew after a change in place.

**Limit.** A value that begins as a real output, and is then carried on through `detach()` in an attribute, looks like
an activation in every survey.

**Tests.** `test_a_change_in_the_first_steps_is_refused_with_the_line_that_allows_it` and
`test_a_later_one_is_told_once_and_a_new_process_that_lacks_it_is_refused`, with the cases from "a clone" to "beside an
activation". `test_neither_is_what_a_new_process_can_do_without` has the activations that need no line.
