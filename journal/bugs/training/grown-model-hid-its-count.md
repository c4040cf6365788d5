# A model that had yet to grow hid the count that says how far

**Found by** an independent model tester (clients-n11, `grown_model_hides_its_count.py`).

**How it showed.** A script grows its model after `track` by a tracked count. A full restart failed,
unless the count was tracked first.

**Cause.** A load went on past an optimizer's misfit, which is a `ValueError`, but not past a
module's, which is a `RuntimeError`.

**Fix.** It goes on past either, and raises the first at the end. An error of the device or of
memory is raised at once.

**Test.** `test_a_model_that_has_yet_to_grow_hides_no_later_object`.
