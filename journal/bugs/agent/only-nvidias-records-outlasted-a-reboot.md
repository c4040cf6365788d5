# Only NVIDIA's records outlasted a reboot

**Found by.** An independent model tester, core-t5.

**How it showed.** An AMD GPU logged a fatal error between a boot and the agent's start. There was no event, and the host got a place.

**Cause.** A kernel's lines from around a reboot were picked by the text `NVRM: `.

**Fix.** They are classified, and every hardware record counts but for the kinds that a reboot causes or ends: ports, adapters, PCIe, memory, machine checks, panics and drives.
So a site's own patterns count too.

**Cost.** A kernel's file now takes as long to sift as a monitor's: about 5 s for the most that is read, 100,000 lines.

**Test.** `test_any_gpus_record_outlasts_a_reboot`, seen to fail without the fix, and core-t5.
