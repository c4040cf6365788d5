# A second fatal Xid was ignored if an unproven one lay between

**Found by.** An independent model tester, core-t11.

**How it showed.** The last-Xid gauge went 95, 159 and 95, with a release after the first. The broken host got a place.

**Cause.** A harmless value ended the earlier sighting, and so did a fatal one. An unproven Xid is of the hardware and yet is never
weighed, so it took neither path. This is the third value that this gauge has had a fix for, each found by a tester.

**Fix.** An unproven value is followed like a harmless one. The other hardware lines that are not weighed, those of ports and kills, come from no gauge.

**Test.** `test_a_gauge_whose_label_repeats_its_value_shows_a_second_fault_after_another[159]`.
