# A coordinator that was behind placed a dead spare

**Found by** an independent model tester, as upkeep-9.

**How it showed.** It was 17 s behind, and told its peers that a spare which had died 15 s earlier was ready.

**Cause.** It ages a host's word by how far it has read, which is right for blame and wrong for a promise that the host is there.

**Fix.** One that is behind vouches for nobody. Nor does it use a spare that a peer has missed within the time that it has yet to read.

**Test.** `test_a_coordinator_that_is_behind_neither_places_nor_vouches_for_a_spare_that_a_peer_misses` in `tests/decider/test_gate.py`, seen to fail without the fix, and the case.
