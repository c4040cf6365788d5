# An export lacked what a checkpoint restores

**Found by** an independent model tester (saves-5).

**How it showed.** A hand-written warm-up began again, and a layer that training had frozen trained again.

**Cause.** An export held only the objects' `state_dict`s.

**Fix.** It also holds frozen flags, groups, hand-written schedulers' numbers, gradients that are yet to be applied, and
changing buffers that are in no `state_dict`. They are loaded if the job goes on at the export's step.

**Tests.** `test_a_script_goes_on_from_any_of_its_exports_as_if_it_had_not_stopped`.
