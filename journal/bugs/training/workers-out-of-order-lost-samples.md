# Workers that ran out of order lost samples

**Found by** an independent model tester (loops-13, loops-14).

**How it showed.** With `in_order=False`, one slow sample and one kill, samples were lost and repeated.

**Cause.** Which worker is quickest cannot be repeated.

**Fix.** A stream turns `in_order` on. That is one of the orders which the script had allowed.

**Cost.** A slow sample holds up its replica.

**Tests.** `test_workers_give_their_items_in_an_order_that_can_be_repeated`.
