# A plain `recover` gave up acknowledged events

**Found by.** An independent model tester (quorum-3).

**How it showed.** One disk of three was lost, and the only other holder of ten lines died before they were copied. `status`
said that nothing would be lost, `recover` was taken, and searches gave none of the lines.

**Cause.** Where only the gateways wait, `recover` had a check of its own, which looked at the asked coordinator's disk
alone.

**Fix.** Both paths use `Ledger.known_loss`, and `status` gives its words as the risk. An `--absent-lost` that was never
recorded now also lapses after a minute, so that it cannot give up records which are found lost much later. That part was a
lead from reading.

**Test.** `test_a_plain_recover_gives_up_no_bulk_events_beside_an_empty_disk` in `tests/ledger/test_given_up.py`.
