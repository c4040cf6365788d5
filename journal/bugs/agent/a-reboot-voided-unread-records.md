# A reboot voided the records that no agent had read

**Found by.** An independent model tester, core-q4.

**How it showed.** A spare rebooted, and its monitor logged Xid 79 before the agent was up. There was no event, and the host got a
place. So too for an Xid in the last lines of the old boot's `kern.log`.

**Cause.** A new boot dropped every bookmark. Only the kernel's file was read on, and only from its last `Linux version`.

**Fix.** Every file is read on from its bookmark. A kernel's lines count only if they are of
GPUs, as before, and a monitor's if they are hardware records, but not of ports, since unused ones go down at boot.

**Test.** `test_a_reboot_voids_no_unread_record_but_a_release_does`, and core-q4. It replaces a test which required that an earlier
boot's Xid be dropped.

**What the first fix broke.** It counted every unread record, since one that was read in time outlasts a reboot too. But under Slurm a
host often has no agent, and an independent model tester (tools-s5) got one quarantined for a GPU that was replaced a month before. A record
that is dated 15 minutes or more before the boot is now dropped, unless the file's last `Linux version` precedes it:
`test_a_record_from_long_before_the_boot_convicts_nobody`. Gauges are passed over, since an exporter shows them again.
It also classified all of a monitor's backlog, so that 400 MB kept a host unheard for 101 s (tools-s6). Only the last 100,000 lines are
now sifted, and the rest is told of: `test_only_the_end_of_a_long_backlog_is_sifted_and_the_rest_is_told_of`.

**What no fix can reach.** An undated record from before a repair leaves the very log of core-q4, and convicts.
`test_an_undated_record_from_before_a_repair_convicts_nobody` has the same input as the first test, and is expected to fail.
