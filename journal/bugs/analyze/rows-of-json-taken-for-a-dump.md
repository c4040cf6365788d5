# Rows of JSON were taken for a dump

**Found by.** An independent model tester (tools-k11).

**How it showed.** `elm-17.json` was refused as a damaged dump.

**Cause.** Any name that ended in digits and `.json` was a dump's.

**Fix.** A file that begins with rows is a log.

**Test.** `test_rows_of_json_are_no_dump_whatever_their_files_name`.
