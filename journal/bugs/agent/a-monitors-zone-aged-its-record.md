# A monitor's zone made a new record look old

**Found by.** An independent model tester, core-t6. It came with [the fix for repaired hosts](a-reboot-voided-unread-records.md).

**How it showed.** A monitor wrote local time with no zone, west of the agent's. Its Xid from the new boot was dropped as hours old, and the host got a place.

**Cause.** A date with no zone was taken to be in the agent's.

**Fix.** The file's time of change says when its last line came. If that line's date differs from it by whole quarters of an hour, that is the log's zone.
This also keeps a zone to the east from making an old record look new.

**What else was weighed.** Allowing a day for zones, as posts do, would quarantine every host that was repaired within a day.

**Limit.** A log whose last line has no date is still read in the agent's zone.

**Test.** `test_a_logs_last_line_shows_its_zone`, seen to fail both ways without the fix, and core-t6.
