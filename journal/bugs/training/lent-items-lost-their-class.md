# Lent items lost their class

**Found by** an independent model tester (clients-k16).

**How it showed.** A stream gave a subclass of `Tensor`, and the twin that repeated it died of
`AttributeError`.

**Cause.** Any dense tensor is sent as its bytes.

**Fix.** Such items count as not plain, so the loop is unverified. Rebuilding the class would lose
its attributes.

**Test.** `test_items_that_a_twin_would_get_without_their_class_are_not_lent`, which fails without
the fix.
