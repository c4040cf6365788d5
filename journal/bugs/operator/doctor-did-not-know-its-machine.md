# `doctor` checked nothing of a coordinator that was given by address

**Found by.** An independent model tester (tools-k4).

**How it showed.** It exited 0 with the certificate deleted and the drain program missing.

**Cause.** It knew its machine only by its host name.

**Fix.** It compares addresses, takes a folder with one host's certificate for that host's, and says so if it finds neither.
It also goes by the authority's expiry, if that comes first.

**Test.** `test_it_knows_a_coordinators_machine_by_its_address` in `tests/policy/test_doctor_on_a_host.py`.
