# torchtitan's expert bias followed one replica's tokens

**Found by** an independent model tester, as megatron-3.

**How it showed.** After 30 steps with no fault, the weights were 1.7e-3 from torchrun's.

**Cause.** torchtitan adds up each router's counts over its own mesh, which is one replica. The counts are buffers, so the first replica's stood for all.

**Fix.** The counts are summed with the step's gradients, and put back before torchtitan's hook reads them.

**Test.** `tests/titan/test_titan.py::test_a_routers_bias_moves_by_the_tokens_of_every_replica`.
