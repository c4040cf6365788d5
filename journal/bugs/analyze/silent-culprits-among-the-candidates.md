# A silent culprit was no candidate in a shared file, or after a restart

**Found by.** The accuracy benchmark (the rest of K48).

**How it showed.** A monitor killed a waiter, and only the waiter was listed. After a restart, the verdict had the right ranks and no host.

**Cause.** Silence in a shared file may not convict, and the same test kept it from being a lead. A host with no known place was a
candidate only beside a host that was named.

**Fix.** Beside a waiter, a host that says nothing in a shared file is a candidate, if most hosts do speak there. Where starts cannot be
told apart, ranks with no known host bring in the hosts with no known place.

| Culprit left out, seeds 0 to 149 | Before | After |
|---|---|---|
| A monitor kills a waiter | 15 | 2 |
| A restart moves ranks | 11 | 8 |

**What is left.** In the two, no line has a label, so the file is the same whichever host was silent. In seven of the eight the verdict has
the right ranks, but the culprit vanished and no line of the last start that is kept ties it to them. The eighth leaves too many ranks unplaced to name any.
Ray's folded lines do not say whose they were. `test_a_silent_culprit_in_a_shared_file` in `tests/analyze/test_open.py` stays an expected failure.
Most of those after a restart [have since become candidates](a-culprit-that-left-no-line-in-the-last-start.md).

**Test.** `test_a_silent_culprit_in_a_shared_file_or_after_a_restart` in `tests/analyze/test_candidates.py`.
