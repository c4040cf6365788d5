# Two replacements outvoted the survivor

**Found by** an independent model tester (numbers-1).

**How it showed.** Both lacked an untracked setting, so they agreed. The survivor's host got
`fault`, and over 110 wrong gradients were applied.

**Cause.** Any two results that agreed were taken as right, whoever had computed them.

**Fix.** `judge` weighs each result by who agrees with it: first replicas that have trained, and
only then new processes. A joiner can still side with one survivor against another. The price is
that a lone survivor with a quiet error fails sound joiners.

**Test.** `test_two_joiners_do_not_outvote_the_survivor`.
