# A full lane refused fatal records

**Found by.** A model reading the docs (K17 and K113 of the known bugs).

**How it showed.** At `urgent_gib` no batch was acknowledged, whatever it held. One host could bring that
about for all.

**Cause.** The limit knew nothing of what a batch was.

**Fix.** A full lane still takes 64 KiB each of a host's hardware and software faults, from the room that is
kept for catching up. There is still no quota for other evidence.

**Test.** `test_a_full_lane_takes_a_fatal_record_however_much_else_has_come` in `tests/store/test_core.py`.
