# The backup of a coordinator that had just caught up was called damaged

**Found by** a model that tested the fixes after 0.4.0. It emptied one coordinator's disk, started it, and ran `backup` at once. In one of two runs, the
command exited with status 4, said that the events were damaged, and advised a restart.

**Cause.** `backup` waited until the coordinator held every record and event. Each folder notes its repair a moment later, in its file `whole`. A copy
made in between reads as never repaired. 0.4.0 made the same copy, and did not read it back.

**Fix.** Within `--wait`, the command also waits for those notes.

**Cost.** A folder that no peer can repair holds the command for all of `--wait`.

**Test.** `tests/coordinator/test_backup_contents.py::test_it_waits_for_a_new_disk_to_note_its_repair`.
