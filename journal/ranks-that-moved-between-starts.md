# Ranks that moved between starts

**Found by** an independent model tester (tools-h1, and tools-h8 for a job that went on with fewer hosts).

**How it showed.** After a restart with a standby, or a requeue into the same logs, `analyze` convicted the host that had had the failing rank's number
in the earlier start. A host that had been lost earlier was given a rank that the job never had.

**Cause.** Ranks were tied to hosts by the lines of all starts, and the last file won. The layout then overrode the host of a line's own file.

**Fix.** `analyze/renumbering.py`. If the files show a restart and no one placement fits them, only each host's last life places its ranks. A rank that two
hosts still claim goes to the one that saw the job fail, and else to neither. A host that saw no failure and had no second life gets no invented rank.
A first version left that last part out, and convicted the lost host in two runs of the tester's script. The tester's retest then showed it again for a host
that had logged no known line.

**Limit.** A standby's error can be taken for an earlier start's, and it is then named only as the host at which all waiting ends. Lives are told apart by torchrun's own lines, so a restart that another launcher makes is seen only by NCCL's or the scheduler's.

**Test.** `tests/analyze/test_renumbering.py`. Eight of its ten cases fail without the fix.
