# A log that was posted again convicted a repaired host

**Found by.** The developers, by reading (K114).

**How it showed.** A monitor sent a kernel log again under a new id, after the host's release. The old record
quarantined it again, unless it was dated over a day before.

**Cause.** A record's identity was that of its post.

**Fix.** A fatal line with a date or an uptime is a stream by itself, named by its host and its text. The
check that makes a repeated post count once then covers it in any post.

**Test.** `tests/operator/test_posted_records.py`.

**What remains.** A line with no stamp at all is new in each post, since nothing tells it from a second fault.
A repeat is known only while the first is kept.
