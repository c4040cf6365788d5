# A second fault that a monitor posted was taken for the first

**Found by** the audit, as K24.

**How it showed.** A host was quarantined for a posted Xid 79, released, and given a place. The same undated line was posted for a second
fault. It got no verdict, and after a diagnosis of a few seconds the host was back in the pool.

**Cause.** Any stored copy from before a release voided a line. Without a date, a GPU's second fault reads exactly like its first.

| Option | A second fault | A monitor that repeats its log in every round | One that sends it again once, under a new id |
|---|---|---|---|
| A copy voids it, and the host is tested (before) | Missed, unless the test fails | One swap | One swap |
| It is news in each post (earlier still) | Convicts | Drains the repaired host after each release | Drains it |
| It is news unless two posts had it with no release between (chosen) | Convicts | One swap | Drains it |

**Fix.** The third. A second post while the host is still out tells nothing new, so it shows that the monitor repeats itself. Stores now
return a line's latest three copies beside its earliest, and the fold keeps the slots of each host's releases.

**Test.** `test_a_second_fault_that_reads_like_the_first_convicts_after_each_release` in `tests/operator/test_posted_records.py`, and the audit,
with no check changed.

**Cost, and what stays.** The first and last columns send the very same requests, so no rule gets both right. We chose the side on which
no broken host trains. A monitor that dates its lines, or keeps a post's id, has neither trouble. The same file has the last column as an
expected failure.
