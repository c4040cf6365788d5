# A new lead could not pickle its module

**Found by** an independent model tester, by reading the fix for trainers-14. No release has it.

**How it showed.** Pickling a module with its own `on_train_epoch_start`, as `torch.save(module)`
does, raised an error in the epoch in which the lead had changed.

**Cause.** For that epoch its hooks are guarded, and each guard was a local function among the
module's attributes.

**Fix.** Each guard is a bound method, which is pickled by its name.

**Test.** `test_a_module_can_be_saved_whole_in_the_epoch_in_which_the_lead_has_changed`.
