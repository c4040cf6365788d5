# On GPUs, `Trainer` crashed before a language model's first step

**Found by** an independent model tester (cuda-1).

**How it showed.** NCCL refused a count of tokens that was on the CPU.

**Cause.** The adapter passed the device `"cpu"`.

**Fix.** It passes the trainer's device. This was run only with a stand-in for a GPU.

**Test.** `test_trainer_evaluates_each_sample_once_and_resumes_as_it_is_asked_or_refuses`.
