# A lent item lost its class

**Found by** an independent model tester (clients-k16).

**How it showed.** A stream of a `Tensor` subclass ended a sound job with `AttributeError`.

**Cause.** The twin was lent a plain tensor.

**Fix.** Such items are not plain data, so the loop is unverified.

**Tests.** `test_an_item_that_would_lose_its_class_is_not_lent`.
