# megatron-core 0.21 was admitted, and crashed

**Found by** an independent model tester, as megatron-9.

**Cause.** The adapter checked its hooks by name. 0.21 keeps those names, and keeps its iteration and samples elsewhere.

**Fix.** It is refused by name at the start, and the extra no longer installs it.

**Test.** The tester's script, `newest_release_crashes.py`. It needs a checkout of that release, so CI cannot run it.
