# State that only a hook held hid from the seal

**Found by** an independent model tester (B18).

**How it showed.** An average that an optimizer's or a module's hook kept was lost in a new process, with no warning.

**Cause.** The survey began only at variables, and a tracked optimizer covered its hooks.

**Fix.** The script's hooks on tracked modules, optimizers and parameters are surveyed too, under the name `<hooks>`.

**Still open.** A library's private attributes, and a change through `.data` between a large tensor's samples
(`test_a_change_between_a_large_tensors_samples_is_seen`, an expected failure).

**Tests.** `test_a_change_in_the_first_steps_is_refused_with_the_line_that_allows_it` and
`test_a_later_one_is_told_once_and_a_new_process_that_lacks_it_is_refused`, with the two hooks.
