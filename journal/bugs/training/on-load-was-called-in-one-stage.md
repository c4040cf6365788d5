# `on_load` is called in only one stage

**Found by** an independent model tester (torch-u8).

**How it showed.** A rerun of two stages hung in its `on_load`, which used a collective. One stage had added a group, and a test of `job.step`
left out the phase that the checkpoint ends.

**Cause.** Only a rank whose checkpoint did not fit at `track` loads it again. No fix has been tried.

**Test.** `test_on_load_is_called_alike_in_stages_of_which_one_has_added_a_group`, an expected failure.
