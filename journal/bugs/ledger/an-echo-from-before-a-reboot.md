# After a reboot, a bare majority never excused

**Found by.** An independent model tester (quorum-8).

**How it showed.** A coordinator's machine rebooted. Much later another died, and was never excused, so the next restart
stopped all decisions.

**Cause.** A peer echoed a ping of the earlier life. That time lay a week ahead of the new steady clock, so no later echo
counted as an answer.

**Fix.** An echo from the future is ignored. One from an earlier life that lies in the past does no harm.

**Test.** `test_an_echo_from_before_a_reboot_does_not_silence_its_peer` in `tests/ledger/test_overload.py`.
