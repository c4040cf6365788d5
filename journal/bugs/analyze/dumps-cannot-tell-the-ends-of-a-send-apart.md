# Dumps cannot tell the ends of a send apart

**Found by** the project's own benchmark (K60). **It is open.**

**How it shows.** From dumps alone, a GPU that dies in a send or a receive is ambiguous with the other end.

**A wrong guess.** We had held that both dumps show the transfer begun and not completed. In the generated incidents the sound end completes it,
and waits in the next. But a dump counts a group's transfers together, and not by peer, so no number says which end is behind.

**What was tried.** We counted the completed transfers between the two in each dump's entries, and named the end with fewer, in 100 generated incidents.

| Entries kept | Right | Wrong end | A tie |
|---|---|---|---|
| All since the job began | 100 | 0 | 0 |
| The latest 20 | 49 | 27 | 24 |
| Only those pending | 0 | 0 | 100 |

A recorder keeps only its latest entries, so the first row lasts for a job's first few steps. It was not kept. A kernel log settles it.

**Test.** `test_a_gpu_that_dies_in_a_send_is_told_from_the_other_end` in `tests/analyze/test_open.py`, expected to fail.
