# A post changed its ids after a day

**Found by.** An independent model tester (ledger-21).

**How it showed.** The same post was stored twice, under clashing ids, once its fatal line was a day old.

**Cause.** A line's lane, and so every later number, depended on its age.

**Fix.** The lane follows from the text alone: the first fatal line of each minute is urgent. Age only decides
whether it convicts.

**Test.** `test_a_post_has_the_same_ids_whenever_it_is_sent` in `tests/operator/test_api.py`.
