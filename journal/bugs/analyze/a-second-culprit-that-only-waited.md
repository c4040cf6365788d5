# A second culprit that only waited

**Found by** the project's own list of limits (K59). **It is open.**

**How it shows.** Beside a host with a clear fault, a second faulty host is not named if it left no
file, or only waited like the rest. Nobody innocent is named.

**Why no fix is possible.** Its files are those of a sound host that waited for the first, or whose
log was not collected. To name it is to convict such hosts. `ranks_without_files` lists what is missing.

**Test.** `test_a_second_faulty_host_that_only_waited` in `tests/analyze/test_open.py`, expected to fail.
