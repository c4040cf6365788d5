# A sound host was convicted of a link's error because its clock was wrong

**Found by.** The developers, by reading (K37).

**How it showed.** A GPU died, and a peer whose clock was 3 s ahead logged Xid 74 at once. Both hosts were set aside.

**Cause.** The two records' wall times were compared as they stood.

**Fix.** A coordinator already knows each host's clock from its heartbeats. The error is an echo if the two are within 2
s either as they read or once lined up.

**Test.** `test_a_link_error_is_an_echo_though_its_hosts_clock_is_wrong` in `tests/decider/test_echoes.py`, from 3 s
behind to an hour ahead. Not run on real processes.

**What else was tried, and costs.** Using only the corrected time was rejected, since heartbeats that are held up make a
right clock look slow. The order of arrival was rejected, since a spool can deliver either record late.
