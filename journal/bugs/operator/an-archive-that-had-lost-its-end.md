# `--data-dir` gave a ledger that had lost its end as whole

**Found by.** An independent model tester (tools-k3).

**How it showed.** With the last 512 bytes zeroed, `history` exited 0 and lacked an eviction.

**Cause.** It took all damage at the end for a torn write, and read neither `extent` nor `whole`.

**Fix.** It reads both, for the ledger and for the events.

**Test.** `test_a_data_directory_whose_ledger_has_lost_its_end_is_read_with_a_warning` in
`tests/operator/test_sick_coordinators.py`.
