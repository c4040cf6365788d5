# A second reading of the tests and checks that changed with the step

By a model that wrote none of the change.

| What changed | As strict as before? |
|---|---|
| `test_global_batches.py`: the script with a flat buffer now zeroes it after use | No. The old script overwrote a buffer that it never cleared, which is now refused, and no test held that form. `test_a_buffer_that_is_overwritten_and_never_cleared_is_refused` does now |
| `tests/gpu/test_elastic.py` asks for the GPU's entry among the proved kernels, and not for a count | Yes, and stricter, since the CPU's entry alone would have given a count of one. It was read, and not run |
| The stubs in `test_buckets.py` and `virtual/test_standby.py` take one more argument | Yes. They assert the same |
| `checks/updates.py` excuses one element of the update for each element of the mean that is mostly rounding | Yes where the means are equal, as after most restarts. Otherwise it misses a difference in no more elements than that, since it drops the furthest and not those very ones. The old form refused sound jobs there. Its test shows that a changed rate is still seen |
| `sit_out/shadows.py` may drop a shadow that is one step behind | Yes. It still needs every seated twin to have waited as long as before, and a declared section still spares it |
| `check_few_repeats` allows one more pass | Yes, for the product as it is now: one pass, only in the step that calibrates a loop, and only for recipes with a `Counts` and no stream in `own=` |

## Three scripts that 0.4.0 trained rightly, and that are now refused

- **One that clamps each batch's gradient within `step.work`.** 0.4.0 refused it with one batch for each replica, and with more it added the earlier
  batches back before it looked. The refusal stays: the manual's rules forbid clipping before `reduce()`, and to let it pass would also let pass a clip
  after a share's last batch, which would then reach that batch alone.
- **One that adds to all gradients by hand, while its optimizer clears only some.** That is the new refusal of writes to what an earlier step has left.
  `model.zero_grad()` mends it.
- **One that counts tokens in `own=`, and has been resized to one replica.** The resize is accepted, and the next loop is refused, since no twin can
  show that the `Counts` chooses no data there. To trust what the same lines showed in an earlier loop would let a cursor that begins in a later phase
  skip samples unseen, which is worse than a stop that a rerun mends. It stays open, as
  `test_a_job_that_only_keeps_a_tally_goes_on_to_a_later_loop_with_one_replica`.
