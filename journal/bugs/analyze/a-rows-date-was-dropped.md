# A row's date was dropped, so an old Xid convicted

**Found by.** An independent model tester (tools-n1).

**How it showed.** A kernel log came as a CSV or JSON export, with an Xid of three days before. Its host was called broken for a `KeyError`.

**Cause.** A row's time was kept only if it ended in `Z`. Other forms were read to sort the rows, and then left off the line.

**Fix.** Every time is turned into one form, which serves both purposes. One with no zone gets `-00:00`. A program's own stamp outweighs
that, and it never counts as naming a zone.

**What else was weighed.** Calling a time with no zone UTC is simpler, but would claim `fault` where the plain file gives `origin`.

**Test.** `tests/analyze/test_exports.py`, and `tests/bugs/launch/analyze_export_dates.py`.
