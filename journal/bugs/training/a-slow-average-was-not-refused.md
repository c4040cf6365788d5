# A slow average of the weights was not refused

**Found by** an independent model tester (clients-t11).

**How it showed.** With AdamW at 0.0001 and a decay of 0.9999, an untracked average passed. After a restart, the export had averaged 10 steps of 30.

**Cause.** It moves by about one rounding of 32 bits in a step, and the check wanted nine tenths of a move explained.

**Fix.** A move of under a hundredth of the way may leave as much unexplained as 32 bits round. The way to the weight must then fit it
better than the weight's own last move does, by four standard deviations.

**What failed.** The first draft asked only that the move lean toward the weight. It refused a sound mix, `0.999 * first + 0.001 * weight`, in 12 runs of 60.

**Numbers.** Of 60 seeds at a rate of 0.00001, 21 averages are now refused, where none was. At 0.0001 it is 51, from 39. A third of those seeds have a nearly
constant gradient, under which an average moves as a sound mix does. Six sound look-alikes were refused in none of 1,800 runs.

**Still open.** At rates of 0.000001 and less, as in a long warm-up, the first five steps show only rounding, and none of 120 was refused.

**Tests.** `test_so_is_one_that_moves_little_more_than_it_rounds`, whose slowest case is an expected failure, and `test_nor_is_what_only_rounds`.
