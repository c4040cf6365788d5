# `start_from` filled a new model with another's weights

**Found by** an independent model tester (saves-16).

**How it showed.** A teacher of the student's shape got the student's weights.

**Cause.** Each object looked for its best key by itself.

**Fix.** A key that was only found by its shape, and that another object takes too, is refused with the `keys=` to
write. A teacher that is to stay as built cannot be told from an average that is to begin as a copy.

**Tests.** `test_a_model_that_was_not_exported_never_gets_anothers_weights_unasked`.
