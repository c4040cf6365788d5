# An alarm that ended during its webhook got no end, and the next had its id

**Found by.** An independent model tester, launch-12.

**How it showed.** A receiver that heeds `Idempotency-Key` got `no_spare-1` twice, 75 s apart.

**Cause.** Episodes were numbered by notes of delivery, and a delivery that was no longer due was cancelled before its note.

**Fix.** A note opens the episode before anything is sent. Its webhook is then owed until it is settled, and its end after
that.

**Test.** `tests/operator/test_alarms.py`.

**Costs and limits.** One more record for each episode.
