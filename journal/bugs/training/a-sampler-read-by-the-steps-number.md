# A sampler that was read by the step's number was not refused

**Found by** an independent model tester (clients-t5).

**How it showed.** With `sampler[step.number]`, dropout and replicas seeded apart, all trained on the same samples, and the job exited 0.

**Cause.** Dropout hid the equal gradients, and only streams and loaders were compared.

**Fix.** A loop with neither has the batches that `job.sampler` gave in an attempt compared, by the same rule: three different steps in which all
replicas got the same, in a verified loop that never asks for `step.batch`. A replica that takes its own part of that batch makes the loop unverified.

**Cost.** A loop that draws its main data at random, and reads a sampler by the step's number beside it, is refused too, as it is with a stream.

**Tests.** `tests/pytorch/test_same_data.py`.
