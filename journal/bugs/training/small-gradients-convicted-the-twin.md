# Gradients that were too small got the sound twin swapped

**Found by** an independent model tester (numbers-12).

**How it showed.** Of two replicas, the one whose gradients were 100 times too small trained on, and
the other was named.

**Cause.** The screen's past followed the lower of two twins, until the sound one stood out.

**Fix.** Of two norms that are far apart, the past follows the nearer. That also says which is wrong
at the next patrol. Small gradients are not flagged, since padding gives them too, so they count
until then.

**Test.** `test_gradients_that_shrink_do_not_make_the_sound_twin_stand_out`.
