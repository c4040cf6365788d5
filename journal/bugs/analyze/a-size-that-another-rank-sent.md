# A size that another rank sent named the host that ran out of memory

**Found by.** An independent model tester, in a reading of the fixes that followed 0.4.0.

**How it showed.** A rank ran out of memory within `all_gather_object`, for a size that no GPU has, and was attributed.
So was one whose error was raised in DDP's broadcast of buffers. 0.4.0 has both.

**Cause.** A lack of memory was always a host's own, and DDP's broadcast was not among the frames of an exchange.

**Fix.** A lack of memory within an exchange of objects is a lead. In any other collective it still counts, since no
peer gives the size there. DDP's frame is listed.

**Test.** `test_only_an_objects_size_comes_of_another_rank` and `test_rewording_a_victims_error_brings_no_name` in
`tests/analyze/test_second_hand.py`.
