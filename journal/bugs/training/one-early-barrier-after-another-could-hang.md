# One early barrier after another could hang

**Found by** a model that tested the mends of [early barriers](a-barrier-before-the-trainer-waited-for-nobody.md), and wrote none of them. No release had it.

**How it showed.** A sound script with three `main_process_first` blocks stood still for 50 s. Two hosts were then named for
entering operations out of order, and the job never finished. A script of 150 barriers on three hosts hung within its first 25.

**Cause.** Each barrier has connections of its own. A rank that was already at the next one could call a peer that was just leaving the last.
The peer closed only connections that had greeted it, and stopped its event loop. One in mid-handshake stayed open with nobody to read it,
and its caller waited 60 s before it called again.

**Fix.** `Mesh.close`, which only these barriers use, closes the loop too, and so every socket in it.

**What is left.** A call that comes just as a peer closes may log a harmless "connection refused".

**Test.** `test_closing_ends_the_connection_of_a_caller_in_mid_handshake`, which fails without the fix. On real processes, 150 barriers on three hosts
and 60 on six now pass, none in over 0.7 s. So does the first script, also with ranks that are killed.
