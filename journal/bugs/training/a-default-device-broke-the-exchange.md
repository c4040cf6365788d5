# `torch.set_default_device` broke every job

**Found by** an independent model tester, by reading.

**How it showed.** With "meta" standing in for a GPU, Gloo was given tensors that were not on the
host.

**Cause.** Tensors for reports and checkpoints were made with no device.

**Fix.** They name the host. Three more finds from reading are mended with it: the CUDA generator is
set at every top, so that cuDNN draws an RNN's dropout from it; FSDP2's device counts though its
parameters are offloaded; and nothing is sent early during a graph's capture.

**Test.** `test_the_default_device_moves_none_of_the_jobs_own_tensors`. The other three need a GPU.
