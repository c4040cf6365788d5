# A pause just after a cut is timed from the cut

**Found by.** The developers, by reading (K35).

**How it showed.** A host is cut off from the coordinators, and 1.4 s later pauses for 49.7 s. It is named as
silent, though the limit is 50 s. Of 30 such runs, with pauses of 48 to 49.7 s, only this one was.

**Cause.** Probes begin only after missed heartbeats, so nobody saw that it ran on for that moment.

**Fix.** None. The reports are those of a host that paused at the cut. Allowing for it would delay every dead
host's verdict by a second, to spare a host that held the job up for 49 s. That was not built.

**Test.** An expected failure in `tests/virtual/test_indistinct.py`.
