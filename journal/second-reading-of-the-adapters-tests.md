# A second reading of the adapters' changed tests

By a model that wrote none of the change.

| Change | As strict? |
|---|---|
| `under_firstfault` takes `unverified=` | Yes. With none given, the assertion is the old one. Only test_hooks.py gives one, whose teacher moves in a pass, and that test compares every weight with DDP's |
| test_parts.py calls `collectives.refuse` | Yes. The words and the assertion are the same |
| `ramp()` names `--eval-global-batch-size=4` | Yes. The two sides have different numbers of ranks, so their defaults now rightly differ. Every logged line is still compared. The default itself is compared with torchrun's in the test that fine-tunes |
| test_hooks.py compares figures only in epochs with no replica away | It replaces no test. Weights and the hooks' calls are compared throughout. The manuals say that a missing replica's part of a figure is lacking |

The new tests gave no two objects of one class a generator each, and had no opening hook that works
in place. Both hid a bug: see [the draws](bugs/training/two-transforms-drew-the-same-numbers.md) and
[the average](bugs/training/a-new-lead-began-its-average-again.md).

Four folders that 0.4.0 began went on at the right step and sample: under `Trainer`, Lightning,
Megatron-Core and Megatron-LM. The first two ended within 1e-15 of DDP's weights.
