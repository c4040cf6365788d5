# A gauge was remembered through a reboot

**Found by.** Two independent model testers, as core-t4 and tools-t6.

**How it showed.** A host with Xid 79 on its gauge was rebooted and released. The same Xid then convicted nobody, and the host got a place.

**Cause.** Only another value ended a sighting, and an exporter may show no series at all until a GPU has an Xid.

**Fix.** A new boot forgets its sightings. That of a failed remapping stays, since the GPU keeps that flag, and its release would otherwise be undone.
This is written down at once, or an agent that restarted in the same boot would get the old ones back.

**Test.** `test_a_reboot_resets_a_gauge_though_no_zero_is_shown`, seen to fail without the fix, and both cases.
