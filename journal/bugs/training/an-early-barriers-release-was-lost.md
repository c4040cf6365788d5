# An early barrier's release was lost

**Found by** a model that tested [the fix of early barriers](a-barrier-before-the-trainer-waited-for-nobody.md), and wrote none of it. No release had it.

**How it showed.** A script prepared its data in `main_process_first` and then exited, as with an option that only
preprocesses. One of three ranks stayed in the barrier, since nobody was left to answer it.
In a script that goes on, one wait in 36 lasted until rank 0 came to its next barrier.

**Cause.** Rank 0 closed its connections as soon as it had sent the release, though the one to a waiter might not be open
yet. The design needed no message to arrive, since a waiter asks again. But rank 0 answers only in a barrier or once it
has joined, and it may do neither for long, or ever.

**Fix.** A waiter says that it has heard, on the connection on which it was heard to arrive. Rank 0 stays until all have,
or for 10 s, since a waiter may have died.

**Cost.** Rank 0 leaves such a barrier with the last waiter, which looks every 0.5 s at most.

**Test.** `test_the_first_stays_until_a_waiter_has_heard_of_the_release_but_not_for_ever` and
`test_a_waiter_says_that_it_has`.
