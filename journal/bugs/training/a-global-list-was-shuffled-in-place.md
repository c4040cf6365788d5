# An order that was shuffled in place was lost in two more ways

**Found by** an independent model tester (clients-t4 and t13).

**How it showed.** After one restart in a second pass, a quarter of its samples were lost. One data set read a global list that `on_pass`
shuffled. The other stream was unchecked, and its sampler shuffled itself.

**Cause.** Only attributes were searched for sequences. And a load, which shuffles once more, was avoided only for a checked stream.

**Fix.** The search also takes what the source's methods and `on_pass` name as globals or in closures. An unchecked stream avoids that load
too.

**Cost.** Such a stream reads its pass from the start when it resumes.

**What the fix broke.** An independent model tester found that a counter in a global list passed for a shuffle, which made each resume slow
(torch-u4). Only what `on_pass` changes in such a list now counts.

**Left.** Rows that the script's own lines shuffle between passes are lost and doubled in silence (clients-t23). A new process sees the same
indices with other contents, as under augmentation. `test_rows_that_the_script_has_shuffled_between_passes_are_resumed_or_refused` is an
expected failure.

We tried a refusal whenever the first item's contents differ. It refused those rows, and also a sound data set whose noise was set otherwise
after the restart.

**Tests.** `test_a_list_that_only_the_data_sets_code_names_is_resumed_in_its_order` and the test after it.
