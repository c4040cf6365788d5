# Clipping that bit few elements was missed

**Found by** an independent model tester (loops-30, loops-31).

**How it showed.** Clipping by value or by unit before the average left weights 0.07 and 0.11 from DDP's.

**Cause.** 64 fixed elements of an embedding's gradient held none that was clipped.

**Fix.** Once the script is seen to touch a gradient, the four stretches with its largest elements are noted too. A change
that only shrinks elements, and one element by different factors in two twins, is clipping.

**What failed.** That rule on the fixed elements alone still missed loops-31.

**Cost.** Such a script reads up to 16 gradients twice more in each backward pass.

**Tests.** `test_clipping_is_seen_though_it_bites_only_a_few_rows`.
