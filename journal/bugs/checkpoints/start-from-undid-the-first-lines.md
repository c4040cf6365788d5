# `start_from` undid lines that had never run before

**Found by** an independent model tester (saves-3).

**How it showed.** A fine-tuning job from step 0 trained at the folder's rate, and its zeroed head was loaded again.

**Cause.** Every folder stood for a loop that the script was coming back to.

**Fix.** At step 0, or with `next_phase=1`, the first phase opens anew. A second load then fills only the objects that
did not fit in `track`. So it is for new phases after an export of a script that had none, or had ended.

**Limit.** A lone loop that goes on at the export's step cannot be told from a rerun with a higher total, so its lines
are undone as a rerun's are.

**Tests.** `test_another_scripts_first_lines_stand_and_its_new_head_needs_no_seed`.
