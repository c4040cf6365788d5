# A replica with no twin could not divide a conjugate gradient

**Found by** an independent model tester, in the mend of gradients that were divided twice. No release had it.

**How it showed.** A model used a complex weight through `conj()`. When one of two replicas was killed, the other raised an error too.

**Cause.** Such a gradient is a conjugate view, which `torch._foreach_div_` refuses.

**Fix.** Each gradient is divided by `div_`, as in 0.4.0.

**Test.** `test_and_a_gradient_that_is_a_conjugate_view`.
