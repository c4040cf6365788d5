# A compiled step crashed in firstfault's hooks

**Found by** an independent model tester, as steps-13.

**How it showed.** With `backward()` inside a compiled function, every rank died in its first step.

**Cause.** Dynamo traced the gradient hooks, down to their checksums.

**Fix.** The hooks are under `torch.compiler.disable`.

**Test.** `test_a_compiled_function_may_hold_the_backward_pass`.
