# A new run went by a listing that lagged

**Found by** a model that read the manual's limits (B3).

**How it showed.** Only on a mock of NFS. A host that had listed the folder a moment earlier did not see
the last checkpoint, so a new run began from the one before.

**Cause.** Within a job the ledger names the checkpoint, which is then opened by name. A new run has only listings.

**Fix.** An NFS client drops its listing of a folder when it writes there. So before a new run chooses, it
writes and removes a file in the root, in the last job's lineages and any later ones, and in each latest
step that looks incomplete.

**Options.** A file that names the latest step could be read by name, but it costs every save a sync, and
would not show a new claim or a rollback's mark.

**What remains.** This has not run on a real NFS server. A folder that the run may not write is listed as before.

**Cost.** One small synced file for each of those folders, as a run starts.

**Tests.** `test_a_new_run_whose_listings_lag_starts_from_the_latest_checkpoint` and `test_whenever_it_last_saw_each_folder`.
