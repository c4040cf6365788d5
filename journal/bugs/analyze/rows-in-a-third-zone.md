# Rows in a third zone outweighed the program's own stamps

**Found by.** An independent model tester (launch-p4), in [the fix that kept rows' dates](a-rows-date-was-dropped.md).

**How it showed.** Hosts were at UTC+2, and an export dated its rows at -0700. A true Xid 79 then seemed nine hours from the failure, and convicted nobody.

**Cause.** Only a stamp in UTC, or with no zone, was known for a collector's. We had seen this case, and wrongly guessed it rare. A log service writes in its viewer's zone.

**Fix.** Every stamp that is made from a row is a collector's. It keeps its own zone only if no line shows the program's.

**Test.** `test_a_programs_own_stamps_outweigh_those_of_its_rows` in `tests/analyze/test_exports.py` now has every form, and
`tests/bugs/launch/analyze_rows_in_the_viewers_zone.py` passes. In 279 generated exports with an offset, no zone or a Unix time, each answer equalled that in UTC.
