# `start_from` dropped entries of tracked state

**Found by** an independent model tester (saves-4).

**How it showed.** A dict that training had filled came back empty. A `MultiStepLR` got a plain dict for its `Counter`,
and raised.

**Cause.** The load asked only for the leaves of the object as it was built. DCP keeps neither a container's class nor
its keys' types.

**Fix.** An export holds an outline of each object, by which it is loaded. From any other folder, containers keep their
built classes, and added entries are taken if their keys are words. Any other entry is refused.

**What failed.** An optimizer that lacked a group, which a skipped phase adds, seemed to fit, since only its own groups
were compared.

**Elsewhere.** A buffer that training had resized was refused, and now has an outline too. A model that training has pruned
is still refused, unless the script prunes it before `track`
(`test_a_model_that_training_has_pruned_starts_from_its_own_export`, an expected failure).

**Tests.** `test_an_object_gets_its_exported_state_whatever_form_it_was_built_in` and
`test_another_programs_dict_gets_the_words_that_were_added_and_no_guessed_key`.
