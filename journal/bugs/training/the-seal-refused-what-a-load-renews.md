# The narrower seal refused state that a load does renew

**Found by** a model that tested the seal's fixes, and wrote none of them. No release had the bug. It showed in the
seal's own test harness, run on both 0.4.0 and the new code, and was not repeated on a whole job.

**How it showed.** Four sound scripts were refused in their first steps:

- an `on_load` that renews an attribute of each layer, through `modules()` or `apply`;
- one that renews an attribute of a class;
- an optimizer whose `state_dict` calls its library's by the class's name, and not by `super`;
- an object that saves `self.__getstate__()`.

**Cause.** `state/renewal.py` follows only the attributes that the saving code names, and these name none on the way.

**Fix.** It follows those four ways too.

**Still open.** A part that `load_state_dict` builds anew, or fills through its `__setitem__`, is refused until
`ignore=` names it (`test_nor_is_a_part_that_a_load_builds_anew`, an expected failure). Reading each constructor that
the code names would also cover all that an `isinstance` mentions, so that was not built. An attribute that holds an
activation beside another tensor, or only a copy of a weight that each pass makes again, also needs `ignore=`. 0.4.0
let those pass only if a forward pass had run before the loop.

**Test.** Four cases of `test_neither_is_what_a_new_process_can_do_without`, in `tests/pytorch/test_seal.py`.
