# Another host's log passed for a rotated file

**Found by.** An independent model tester, tools-t5.

**How it showed.** Hosts' kernel logs lay in one folder, as `gpu1` and `gpu10`. An Xid in `gpu10` got `gpu1` a `fault` verdict and a quarantine.

**Cause.** Any digits after a log's name made a rotated file of it. That took a rotation, until a first agent with an empty log began to follow the latest such file.

**Fix.** A count must follow a dot. Anything else must have the form of a date.

**A wrong first try** took any six digits or more for one. An independent model tester (tools-u1) then had `gpu12-20270109` read as `gpu1`'s.

**Test.** `test_a_log_whose_name_only_begins_alike_is_not_read`, seen to fail without the fix, and tools-t5.
