# A second reading of the last changes

The reader was a model that wrote none of the change. It read the diffs, and ran only the tests of
what it mended.

## Are the changed tests as strict?

- **A front that is behind** (`tests/coordinator/test_fronts.py`): yes. It counted 200 copies of one
  fault, and now asks for 200 distinct ones, in order. That copies are merged has its own tests, in
  `test_backlog.py` and `test_crowds.py`.
- **A job held at the second like error** (`tests/virtual/test_regressions.py`): yes. It still
  breaks the limit and needs the checker's `held:` objection, and now has a control with the true
  limit. The old scenario still runs among the drawn ones.
- **Former pins that call `the_rest_is_an_open_bug`**: four were looser. What they asserted first
  had the form `anything was found or <the old outcome>`, so a *wrong* finding, such as the wrong
  host named, would have passed for the expected failure. Those in `test_scope.py` (a rank that
  polls), `test_disputes.py` (two, on a process with other numbers) and `test_review.py` (an error
  from the first step) now check whom the finding names. The others were as strict.

## Can the new code harm a sound job?

**`torch/checks/settings.py` could, and is mended.** It asks the script's own objects questions, and
caught only `AttributeError` and `TypeError`, and those only around the evaluation. Two valid
scripts raised through it:

- A condition on a dict with `__getattr__ = dict.__getitem__`, a common way to hold settings:
  `hasattr(value, "state_dict")` raised `KeyError`.
- A condition on a tensor of several elements, in a branch that the script never reaches:
  `RuntimeError`.

Now any exception leaves both branches in. In `tests/pytorch/test_steering.py`,
`test_a_condition_that_cannot_be_worked_out_keeps_its_branch` failed for both before the change.

Left as it is, from reading alone: a condition that names a dataclass's property runs that property
once more, with any side effect. And a setting that changes through `setattr`, an alias or another
module is taken as fixed, so a live branch may go unchecked.

**`_ask` in the Kubernetes controller: no harm found.** Only a refusal delays a request, and only the
same request. Other errors reach `_make` as before, and a request that is no longer wanted is
forgotten. The cost is that a request which has become acceptable waits for up to a quarter of the
time for which it was refused, and 30 s at most.
