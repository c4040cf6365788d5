# A subclass of DataLoader was bypassed in training

**Found by** an independent model tester (trainers-24).

**How it showed.** The model trained on raw inputs, and was validated on normalised ones.

**Cause.** The adapter reads the data set itself.

**Fix.** A loader with its own `__iter__` is refused by name, since that cannot give a batch by its
number.

**Test.** `test_what_lightnings_adapter_would_bypass_is_refused`.
