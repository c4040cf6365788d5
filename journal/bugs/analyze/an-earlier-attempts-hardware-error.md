# An earlier attempt's ECC error was this failure's fault

**Found by.** An independent model tester (reports-28).

**How it showed.** torchrun restarted, the job took 110 more steps and then hung. The old host was named, with the
claim `fault`.

**Cause.** Hardware lines were kept out of `lives.outlived`.

**Fix.** They are past like any other line. If no step was ever logged they are leads, since a broken GPU may have
stopped each later start too.

**Test.** `tests/analyze/test_reported.py`.
