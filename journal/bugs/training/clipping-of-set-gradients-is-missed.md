# Clipping is missed if the script sets its gradients itself

**Found by** an independent model tester (clients-n16).

**How it showed.** Gradients from `torch.autograd.grad` were clipped before `reduce()`, and not refused.

**Cause.** A gradient is noted by the hook of a backward pass, and assigning one runs no hook.

**Fix.** They are also noted as one of PyTorch's clipping functions begins. We wrap the helper that all of those call, since a
script may have imported them by name. Clipping by hand of a gradient that was set by hand still leaves no trace: the first
values that we can see are its result.

**Tests.** `test_clipping_that_bites_is_seen_though_the_script_has_set_the_gradient`.
