# A new coordinator could close a lasting cut as resumed

**Found by.** A model's review (K112).

**How it showed.** A held verdict on a dead path to a joiner closed four seconds after a restart.

**Cause.** Probes lapse with the coordinator that asked for them, and a lack of suspicion was taken for calm.

**Fix.** A verdict on a cut or an absence stays open while a replica of its hosts is out of the view.

**Test.** `tests/decider/test_resumed.py`.
