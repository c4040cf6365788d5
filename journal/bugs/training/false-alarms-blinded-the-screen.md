# False alarms raised the screen's limit past a spike

**Found by** the project's own measurements (K7).

**How it showed.** With 1% odd batches, 15 of 800 errors of ten times the norm passed.

**Cause.** Three false alarms raised a limit to twice their score, with no bound.

**Fix.** The limit on the whole norm stops at 8 wherever twins can test. Every batch over that now
holds its step for two passes.

The run with odd batches has not been measured again, so how many more steps it holds is unknown.

**Test.** `test_several_bad_batches_raise_the_limit_but_never_past_a_spike`.
