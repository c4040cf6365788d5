# A failing lead's last save passed for its twin's checkpoint, and the best model was lost

**Found by** an independent model tester (scripts2-1).

**How it showed.** The lead ran out of memory in a validation, and saved on that error. Its twin
never wrote that step's checkpoint, named it as the best, and removed the one before.

**Cause.** A save is known by its folder, its step and its count, so both had the same turn.

**Fix.** Once an error has left the training, a process takes no turn. The lead saves in a draft
that yields to its twins' next, removes nothing, and meets nobody. Any other replica writes nothing,
and stays until the lead has gone on or ended.

**Test.** `test_a_failed_leads_save_never_passes_for_its_twins_next`.
