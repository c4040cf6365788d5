# A slow Megatron save killed the replicas that waited for it

**Found by** an independent model tester, as megatron-7.

**Cause.** A replica's other ranks waited for its first in a broadcast on the default group, whose time-out `--distributed-timeout-seconds-after-init` shortens.

**Fix.** They wait in a Gloo group of the adapter's own, which Megatron does not know. The job's stall limit and sections still say when that is a hang.

**Not traced.** The tester saw that one death get up to seven verdicts.

**Test.** The tester's script, `slow_save_times_out_the_others.py`, which CI runs.
