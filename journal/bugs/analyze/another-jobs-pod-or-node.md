# Another job's pod or node was blamed

**Found by.** An independent model tester (reports-1, reports-2, reports-3, reports-4, reports-5, reports-6).

**How it showed.** A three-day-old `OOMKilled` pod in `kubectl get pods` was named alone, and the rank that raised was
dropped as its victim. Events, slurmctld.log and Ray's notices added strangers to the culprit.

**Cause.** A host counted unless its name had the form of the job's own, and only two of the rules asked even that.

**Fix.** The patterns mark lines that cover a whole cluster. `listings.sift` makes out the job without them, and then
keeps, drops or demotes each, before any rule runs. A kernel log of a machine that ran no known rank is a lead.

**Test.** `tests/analyze/test_reported.py`, `tests/analyze/test_additions.py`, and the first section of
`tests/analyze/test_placing.py`.

**What failed, and costs.** Asking `leaves_out` in more places would not do: a stranger's name also takes a vacant
rank in the layout. The first version kept every row when no job was seen, and the property test then convicted two
strangers in 4 of 30 failed launches; now all rows must be of one job. A node's Xid beside logs that name only pods is
now a note or a candidate, and no `fault`. The layout is worked out twice when such rows are present.
