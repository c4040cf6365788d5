# A returning holder blocked both deciding and `recover`

**Found by.** An independent model tester (quorum-9).

**How it showed.** Two coordinators restarted together, and the third came back with orphans. All were up, actions got 503,
and `recover` "would not help".

**Cause.** The holder yielded only to a quorum, which needed its report. And a stranger counted as neither absent nor
failing.

**Fix.** A holder also yields to a history that has all of its `recover`s and a further one. Any other stranger counts as
absent, so `recover` is offered.

**What went wrong on the way.** The first draft yielded on one peer's word. But then one former disk could make each member
of a restored majority throw its ledger aside as it restarted. So it yields only once no majority can still share its
history.

The second draft counted a silent peer as one that does not share it. An independent model tester (ledger-m1) then paused one of
a restored majority beside a former disk, and both gave up their ledgers. Now a majority must be heard, each with another history.

**Test.** `test_it_yields_to_a_majority_that_has_restarted_and_waits_for_it` and
`test_a_majority_that_restarts_does_not_yield_to_one_former_disk` in `tests/ledger/test_incarnations.py`.
