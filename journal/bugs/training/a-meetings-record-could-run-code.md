# A meeting's record could run code

**Found by** a model that read the adapters' collectives. No release has it.

**How it showed.** A script's broadcasts and gathers pass through the job's folder as pickles. Whoever
could write there could have a rank call any function. Checkpoints never allowed that.

**Cause.** Nothing showed who had written a record.

| Option | Outcome |
|---|---|
| Load only plain data, as checkpoints do | Refuses a `Namespace`, a `Path` or a script's own class, which scripts do broadcast |
| Also build any class, without calling it | Reasoned only. An object with chosen attributes still runs code when the script uses it |
| A key that the ranks share | They have none. Under `agent --user` they cannot read the probe key, and the view is stored in the folder |
| Sign each file with the host's certificate | Chosen. It refuses no object, and can be checked after the writer has died |

**Fix.** `integrations/meeting_files.py` signs each file together with its lineage and name. One that no
host has signed is refused by name, and is never unpickled. A new process does not trust a dropped
authority, so the lead signs the records again at its first step with a new certificate.

**What remains.** A cluster with no credentials signs nothing, as it trusts its one machine's users. A
replacement is refused if it comes after a whole change of credentials within which the job took no step.

**Cost.** Signing a small file takes 0.03 ms, and checking one 0.08 ms (means of 1,000). The lead checks one for each replica.

**Tests.** `test_a_record_that_no_host_has_signed_for_this_meeting_runs_no_code` and
`test_a_replacement_reads_a_broadcast_from_before_a_change_of_credentials`.
