# `doctor` passed a host that every coordinator refused

**Found by.** An independent model tester (upkeep-12).

**How it showed.** A host had missed two steps of a change. `doctor` exited 0, and the agent's log said nothing.

**Cause.** Under TLS 1.3 a caller's handshake ends before the other side has judged its certificate.

**Fix.** `doctor` waits to be greeted, on a host that has a token too. A link that is hung up on twice in a row before any
greeting logs the likely cause.

**Test.** `test_a_host_whose_certificate_was_dropped_is_told_so_by_its_link_and_by_doctor` in `tests/wire/test_rotation.py`.
