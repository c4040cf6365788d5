# A gauge's label was read as the kernel's line

**Found by.** An independent model tester (core-k3).

**How it showed.** A standing Xid 79 gauge convicted a host again after each release.

**Cause.** Its `err_msg` matched the kernel's pattern first, so the reading was no gauge.

**Fix.** dcgm-exporter's patterns come first.

**Test.** `test_a_gauge_is_read_by_its_value_whatever_its_labels_quote`.
