# A lone replica divided shared gradients twice

**Found by** an independent model tester, as steps-3.

**How it showed.** An optimizer held one flat parameter, of whose gradient the module's were views. Under a global batch of 8, a survivor
that was alone applied an eighth of the gradient.

**Cause.** With no twin, each parameter's gradient was divided in place. With twins, each is overwritten by its mean, which can be repeated.

**Fix.** Gradients whose memory overlaps are all read before any is written. The rest are still divided in place.

**Test.** `test_a_rank_with_no_twin_divides_each_element_once`.
