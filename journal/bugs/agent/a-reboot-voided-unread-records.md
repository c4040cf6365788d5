# A reboot voided the records that no agent had read

**Found by.** An independent model tester, core-q4.

**How it showed.** A spare rebooted, and its monitor logged Xid 79 before the agent was up. There was no event, and the host got a
place. So too for an Xid in the last lines of the old boot's `kern.log`.

**Cause.** A new boot dropped every bookmark. Only the kernel's file was read on, and only from its last `Linux version`.

**Fix.** Every file is read on from its bookmark, and the search for the last boot is gone. A kernel's lines count only if they are of
GPUs, as before, and a monitor's if they are hardware records, but not of ports, since unused ones go down at boot.

**Test.** `test_a_reboot_voids_no_unread_record_but_a_release_does`, and core-q4. It replaces a test which required that an earlier
boot's Xid be dropped.

**A wrong guess, and the cost.** We had held that reading an earlier boot would convict a repaired host. A record that was read in time
outlasts a reboot too, and a release covers both. But a host that failed and was repaired while it had no agent now needs a release.
