# An expired watch ended the controller

**Found by** an independent model tester (reports-12).

**How it showed.** It exited with `KeyError: 'raw_object'`.

**Cause.** The client's `Watch` reads that key of an ERROR event, and sets it only when it makes its own models.

**Fix.** The controller reads the watch's lines itself, and lists again after an ERROR.

**Test.** `tests/kube/test_missed_news.py`.
