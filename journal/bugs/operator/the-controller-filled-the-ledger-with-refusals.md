# The Kubernetes controller would have filled the ledger with refusals

**Found by** a model that was testing the fix by which a refused request stays refused, by reading.

**Cause.** That fix makes each refusal a record, and the controller repeats what it wants every second: 86,000 records a day.

**Fix.** It waits a quarter of the time for which a request has been refused, and 30 s at most.

**Cost.** A request that has long been refused goes through up to 30 s later. A lasting refusal still adds 2,900 records a day.

**Test.** `tests/kube/test_refusals.py`. It has not run under real kubelets.
