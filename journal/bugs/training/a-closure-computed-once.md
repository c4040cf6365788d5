# An optimizer's closure computed only once

**Found by** an independent model tester (trainers-10).

**How it showed.** SAM trained as plain SGD.

**Cause.** The adapter ran the closure itself, and gave the optimizer its result.

**Fix.** A second call is refused at the first step. It would need a second sum across replicas
within one step, on weights that the optimizer has moved.

**Test.** `test_what_lightnings_adapter_would_bypass_is_refused`.
