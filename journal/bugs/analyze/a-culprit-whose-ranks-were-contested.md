# A host that raised was left out, since another claimed its ranks

**Found by.** The property test, in 1 of 13,020 draws (seeds 0 to 59).

**How it showed.** Three starts were appended to a file for each rank, and the hosts had changed places. The verdict named nobody.

**Cause.** Where nothing settles which of two hosts had a rank last, neither is judged. Such hosts were candidates only beside one
that the rules had named, and with 11 hosts of 12 unplaced the rules named none.

**Fix.** A verdict that would name nobody lists those of them that logged a failure of their own, as ambiguous. Of 500 generated
restarts, 18 named nobody. Five of these now list the culprit, and none lists only sound hosts.

**Test.** `test_a_host_that_raised_is_a_candidate_though_no_line_settles_its_ranks`.

**What else was counted.** Adding those hosts to every verdict gained no further culprit, and put a sound host in four more lists.
