# An optimizer got back a group that its script had dropped

**Found by** an independent model tester (clients-k12).

**How it showed.** A rerun that was to train only the head trained the backbone too.

**Cause.** Any missing group was taken for one that training had added.

**Fix.** A checkpoint records the groups that its script built.

**Tests.** `test_a_rerun_with_another_batch_size_or_fewer_groups_is_refused`.
