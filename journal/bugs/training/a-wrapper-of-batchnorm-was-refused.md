# An object that also held the model's buffers was refused

**Found by** an independent model tester (clients-t19).

**How it showed.** `track(model, optimizer, learner)` was refused at step 0, if `learner.state_dict()` held the state of a model with BatchNorm.

**Cause.** Twins' buffers differ until they are averaged, and the digest left them out only under modules.

**Fix.** They are left out by their memory, wherever they lie in the tree. An object that gives copies of them is refused as before.

**Test.** `test_buffers_may_differ_between_twins_also_under_another_object_that_holds_them`.
