# Two disks that are replaced in turn lose log lines

**Found by.** The project's own list of known bugs (K15). It is now a stated limit.

**How it shows.** Two of three coordinators acknowledge a batch that has yet to reach the third. One's disk is replaced, and then
the other's, before the first is repaired. The batch is gone.

**Cause.** Both copies were destroyed before anyone had read either. That is a majority of disks at one time.

**What we weighed.** A replaced coordinator could withhold its vote until it has its bulk events. That copies nothing sooner, so
the batch is lost all the same, and verdicts would wait for up to 100 GB. Acknowledging only once all three have a batch would stop
ingest whenever one is down. Agents could keep batches until all have them, but the third lacks them for long only when it is
down, and a spool then fills. No rule can act between two wipes that an operator may make at any moment.

We checked this again. With the third coordinator up, it fetches the batch within seconds. With it down or cut off, the two disks hold
the only copies, and the first cannot be repaired from anywhere but the second. Promise 1 covers a minority, and this is two of three.

What can be done is to never call the first disk sound too soon. `/healthz` and `status` wait for its repair, and
[so does `recover`](../ledger/a-disk-called-whole-too-soon.md).

**Test.** `test_two_disks_of_three_are_replaced_in_turn_and_no_batch_is_lost` in `tests/store/test_repair.py`. The test after it wipes the second disk too soon, and
all three coordinators are then in the same state whether or not the batches had ever been sent.

**An attempt.** We had each agent keep its last 1,024 acknowledged batches in memory, and send them again on every new connection. On real processes, with c2 down, a host logged 50 lines, and the disks of c0 and c1 were then wiped together.

| Code | Lines read back |
|---|---|
| As it is | 0 of 50 |
| The attempt | 50 of 50 |
| The attempt, with that host's agent restarted meanwhile | 0 of 50 |

It was not kept. It helps only while the agent lives, and the lines that matter most are those of a host that dies. Keeping them on its disk would still lose them with the host, and would be a fourth store.
