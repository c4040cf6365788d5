# A ticket dated a second fault from before the repair

**Found by.** An independent model tester, tools-k14.

**How it showed.** A released spare logged the same Xid again, and its ticket gave the first one's time.

**Cause.** The ticket kept each text's earliest event of the epoch, and a spare's faults open no epoch.

**Fix.** It looks only after the host's previous incident, if anything was logged then.

**Test.** `tests/operator/test_refusals_and_texts.py`.
