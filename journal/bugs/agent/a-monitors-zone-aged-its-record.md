# A monitor's zone made a new record look old

**Found by.** An independent model tester, core-t6. It came with [the fix for repaired hosts](a-reboot-voided-unread-records.md).

**How it showed.** A monitor wrote local time with no zone, west of the agent's. Its Xid from the new boot was dropped as hours old, and the host got a place.

**Cause.** A date with no zone was taken to be in the agent's.

**Fix.** The file's time of change says when its last line came. If that line's date differs from it by whole quarters of an hour, that is the log's zone.
This also keeps a zone to the east from making an old record look new.

**What else was weighed.** Allowing a day for zones, as posts do, would quarantine every host that was repaired within a day.

**A wrong first try** also did so for a line that names its zone, and with the time at which a rotation had emptied the file. An independent model tester
(tools-u2) got a repaired host quarantined that way: `test_a_late_change_of_a_log_shows_no_zone`.

**Limit.** A log that is empty, or whose last line has no date, is still read in the agent's zone. Nothing else shows it:
`test_a_log_that_ends_with_no_date_keeps_its_new_record`, which is expected to fail, has the very input of
`test_a_record_from_long_before_the_boot_convicts_nobody`.

**Test.** `test_a_logs_last_line_shows_its_zone`, seen to fail both ways without the fix, and core-t6.
