# An export with its latest row first named nobody

**Found by.** An independent model tester (tools-k12).

**How it showed.** A plain `KeyError` gave "no rank failed by itself".

**Cause.** Steps seemed to follow the error.

**Fix.** Dated rows whose times only fall are read backwards, through a temporary file. That covers CSV, JSON and
`journalctl -r`. Cited line numbers stay the file's.

**Test.** `test_an_export_may_have_its_latest_row_first`.
