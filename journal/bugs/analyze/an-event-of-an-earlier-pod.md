# An event of an earlier pod of the same name was judged

**Found by.** An independent model tester (reports-7, reports-8).

**How it showed.** A 49-minute-old `Evicted` or `NodeNotReady` named a pod that had trained since.

**Cause.** A job's pods keep their names, and an event's age was not read.

**Fix.** An event is dropped if that pod has a younger `Started` or `Scheduled`. An eviction is also past if the pod
went on to time out.

**Test.** `tests/analyze/test_reported.py`, and `test_an_eviction_is_past_if_its_pod_went_on_to_time_out`.

**What failed, and costs.** Ages cannot be compared with the logs' dates, since nothing says when the list was taken.
