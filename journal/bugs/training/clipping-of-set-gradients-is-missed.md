# Clipping is missed if the script sets its gradients itself

**Found by** an independent model tester (clients-n16).

**How it showed.** Gradients from `torch.autograd.grad` were clipped before `reduce()`, and not refused.

**Cause.** A gradient is noted by the hook of a backward pass, and assigning one runs no hook.

**Fix.** None yet. Wrapping `clip_grad_norm_` would miss a script that has imported it by name, and has not been tried.

**Tests.** The case clients-n16.
