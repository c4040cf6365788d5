# A provisional verdict was paged when another record overtook it

**Found by.** An independent model tester (blame-14, quorum2-6).

**How it showed.** A host was away for 5 s as the job was stopped, and was paged. A dead host whose replica a
shrink retired was paged at once, said to train again, and paged again 46 s later.

**Cause.** The fold ended an incident's `early` for any plan that listed it, and for the job's end. A resize's
plan did not set the dead host aside, so the rules named it afresh. A retired replica counted as one that had
trained.

**Fix.** The fold keeps the provisional roots of each incident, and `casebook.py` has the table of what ends
that. A closing says if it came early. An unheard root is set aside by any plan that overtakes it, and
`Lasted` pages it if it is still away at the limit. The webhook says when a replica was retired.

**Test.** `tests/virtual/test_lasting_roots.py`, the short stop and the dead host in a shrink.

**Cost.** Ledger records have format 8. The first try asked a majority whether the host was still unheard, and
never paged: coordinators tell each other nothing of hosts that are aside.
