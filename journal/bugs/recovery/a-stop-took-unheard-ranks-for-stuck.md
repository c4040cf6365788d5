# A stop ended a job whose ranks were only unheard

**Found by.** An independent model tester, last-2.

**How it showed.** A job trained on under an old fatal record, with no plan possible. A `stop` during an outage of the management network ended it at once,
with 90 steps unsaved.

**Cause.** The job counted as stuck once no motion had been heard of for the time-out. Holds had just had the same mistake mended (core-t1), and we had not looked here.

**Fix.** Both now ask one function whether any host that trains is heard. The cost is that such a `stop` waits for the network.

**Test.** `test_nor_any_that_it_only_cannot_hear`. The tester's script now saves all 95 of its steps, and its form with a real hang still ends.
