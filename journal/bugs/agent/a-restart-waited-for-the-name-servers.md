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
(`--silent`). That stays open: avoiding it takes a store of our own under unchanged scripts.
