# A host with no alibi was said not to be to blame

**Found by.** An independent model tester (reports-22).

**How it showed.** `ibv_reg_mr` failed on one host. The verdict named nobody, and cleared that host alone.

**Cause.** `chain.cleared` and the follow-up's tally cleared any suspect that no rule named. The pattern listed five
errors, and a rank with any line was no lone exit.

**Fix.** A host is cleared only if it is seen to wait and has no fault of its own; in a follow-up, only if it logged
nothing but symptoms. Calls that involve no peer are their host's error in any words, and a bare NCCL error is a lead.

**Test.** `tests/analyze/test_reported.py`, and `tests/attribution/test_alibis.py`.

**What failed, and costs.** Live verdicts list fewer hosts under "Not to blame".
