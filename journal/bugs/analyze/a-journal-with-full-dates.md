# A journal with full dates lost its hosts' names

**Found by.** An independent model tester, as an untried lead.

**How it showed.** With `journalctl -o short-full` of all hosts in one file, a plain `KeyError` was ambiguous, with sound hosts among the candidates.

**Cause.** That form begins with a weekday and ends with a zone's name, which no label or prefix knew.

**Fix.** Its date is rewritten as that of `-o short-iso`, so no pattern needs a second form. Only UTC keeps its zone, since names such as CST stand for several.

**Test.** `test_a_journal_with_full_dates_keeps_its_hosts` in `tests/analyze/test_exports.py`. Five of its six cases failed before.
