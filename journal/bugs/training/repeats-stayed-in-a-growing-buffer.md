# Repeats stayed in a buffer that grows

**Found by** an independent model tester (numbers-11, loops-29).

**How it showed.** A memory bank had 192 rows for 160, and the weights were 0.28 off.

**Cause.** A rewind skipped a buffer whose shape had changed.

**Fix.** One inventory by name, `state/buffers.py`, serves rewinds, twins and checkpoints. It binds
the old tensor again. Undoing every change would break rotary caches, whose modules keep the length
beside them, so a module's whole numbers go back with its buffer's shape, and such a cache in no
`state_dict` is left alone.

**Test.** `test_a_buffer_that_grows_keeps_no_repeat` and
`test_a_cache_stays_as_long_as_its_module_says`.
