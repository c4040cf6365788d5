# An unchanged script's restart waited for the name servers

**Found by.** K73

**How it showed.** With the name servers out of reach, a job had not trained again 60 s after a rank was killed.

**Cause.** `MASTER_ADDR` was a name, which PyTorch looks up until its time-out.

**Fix.** Each agent keeps the first host's address. As `init_process_group` begins, a rank asks the servers, and takes the
kept address if they fail or say nothing for 3 s. Always giving the address was the obvious fix, but PyTorch would retry a
stale one for ever, and a restarted pod has a new one. A denied name stays a name for the same reason.

**Test.** `test_ranks_meet_at_a_kept_address_only_while_the_servers_fail`, and tests/bugs/agent/restart_without_names.py,
which fails on 0.2.0.

**Costs and limits.** PyTorch's store also looks up the name of each connection, in C++, with no switch. With servers that
take queries and never answer, and a 10 s time-out, the job trained again, but a sound host was named on the way
(`--silent`).

**What was tried since.** In four more runs of `--silent` no sound host was named, and we did not trace which change ended that. The wait stays.
The resolver's time-out can be cut to one try of 1 s with `RES_OPTIONS`. These are single runs:

| | From the kill until the job trains |
|---|---|
| The servers answer | 6.0 s |
| They are silent | 21.1 s |
| With that option for the store's process | 21.3 s |
| For the ranks too | 10.5 s |

Only the last helps, and it was not kept. It would hold for every look-up of the script's, so one lost packet could fail a download in a sound job.
