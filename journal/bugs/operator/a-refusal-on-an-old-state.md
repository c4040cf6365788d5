# `stop` was refused on a state that no majority had confirmed

**Found by.** An independent model tester, tools-k5.

**How it showed.** It said that no job was running while one was. `explain` denied an incident, and neither warned.

**Cause.** Both refused in the client, and the warning was printed only after a success.

**Fix.** `stop` leaves an unconfirmed refusal to the coordinators, `evict` does not skip its question with no quorum, and the
warning is always printed.

**Test.** `tests/operator/test_refusals_and_texts.py`.
