# Sums in no fixed order convicted sound hosts

**Found by** an independent model tester (gpu-2).

**How it showed.** A mixture of experts had two hosts quarantined within 45 s.

**Cause.** Its noise has two modes, since rounding now and then sends a token to another expert, and
a median sees only the lower.

**Fix.** The disputed batch is shaken. See
[rounding-is-not-a-fault](../../rounding-is-not-a-fault.md).

**Test.** `test_what_a_shake_moves_as_far_is_rounding`.
