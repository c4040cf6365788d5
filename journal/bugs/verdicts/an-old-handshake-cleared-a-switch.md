# An old handshake cleared a dead switch

**Found by.** The fuzzer (`switch`, seed 12).

**How it showed.** With a 2 s time-out, a verdict named both hosts of a dead switch, and no switch.

**Cause.** A handshake that one of them had answered before the outage still counted, though three witnesses
had since failed.

**Fix.** Two failing handshakes outweigh it.

**Test.** `tests/virtual/test_many_unheard.py`, the handshake.
