# A rank that waited for a server was named as hung

**Found by.** The developers, by reading (K30).

**How it showed.** A download that stalled for 45 s got a sound host named and swapped, where the same wait for a file
did not.

**Cause.** The agent saw the system call, and set every socket aside as `unknown`. A wait for a thread was never
followed.

**Fix.** The script's own wait on one TCP connection is reported like a file's, with the server's address. That includes
the `poll` of one descriptor that Python makes for a time-out or for TLS. A wait in `concurrent.futures` is that of a
worker which waits so.

**Test.** `test_a_wait_for_a_server_is_like_one_for_a_file` and the `pool` cases in `tests/agent/test_waits.py`;
`tests/bugs/rules/stalled_download.py`.

**What else was tried, and costs.** Following every thread was rejected: a logger's thread that always reads a socket
would excuse any deadlock. Waits inside `torch.distributed` and this library are left out, since those are for other
ranks. A loop that sleeps between looks at a file gives the very same reading as one that polls a hung device
(`test_a_poll_for_a_file_reads_just_like_a_poll_of_a_hung_device`), so that stays an expected failure. The cost is that
of a stuck mount: a host that alone has lost its way to the server is not named, and its replica restarts at the
time-out.

**What the fix broke.** Any blocked worker of any pool excused the wait, so a listener hid a hung future: the very mistake
that we had rejected for bare threads. An independent model tester found it (core-p4). Now every busy worker must wait so
(`test_a_worker_that_waits_for_a_file_excuses_no_other_that_is_busy`).
