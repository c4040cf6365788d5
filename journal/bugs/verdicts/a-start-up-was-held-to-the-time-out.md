# A sound job was restarted as its replicas formed

**Found by.** CI, in `test_a_kill_a_stop_and_a_hang_each_restart_one_replica`: eight ranks on three cores, with a 4 s time-out.

**How it showed.** "ranks on 4 hosts are all in join init_process_group #1 of their groups", and a full restart before the first step.

**Cause.** There were two.

- `stuck_alike` gave its verdict once any one member was overdue. In that run the ranks came to their rendezvous over 5 s, so the first had
  spent its 4 s in waiting for peers that were still within their allowance. The verdict came a settle time after the last had arrived.
- A rendezvous had 50 s, whatever the time-out, only for a rank that its peers had left behind. While all were in it, the time-out held,
  though it is no collective and its store looks up names. A store that took 12 s to connect had the job restarted again and again.

The failed look-ups in the log looked like the cause, and were not: in a lane they fail at once.

**Fix.** An operation is stuck from when its last member came, as `stuck_in_operation` already had it. Any rendezvous that every member has
entered gets 50 s from then, unless a member is suspended. The job with the 12 s store now ends with no verdict.

**Test.** `tests/attribution/test_meetings.py`. Four of its eight cases failed before.

**Costs and limits.** With a time-out under 50 s, a replica that really hangs as it forms is restarted later than it was.
