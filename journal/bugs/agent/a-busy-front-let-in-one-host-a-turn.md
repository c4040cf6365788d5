# A busy front let in one host a turn

**Found by.** A wrong guess about [a pod that sat out again and again](../recovery/a-returned-pod-sat-out-again-and-again.md), in a
run of `largest-outages.toml` on real machines. It was then tried on real sockets.

**How it showed.** A front held 4,096 light hosts over TLS, and shared its core with busy loops. Then 256 more connections came at
once, as they do after an outage of over 15 s. Each figure is one run on a busy machine.

| The front's share of a core | All 256 were greeted after | With the fix |
|---|---|---|
| All that it wanted | 1.4 s | 1.2 s |
| A quarter | 14.6 s | 5.9 s |
| A ninth | Only 69 within 75 s | 23.9 s |

**Cause.** uvloop accepts one connection in each turn. [A front stayed awake](../../what-the-decider-spends.md#greeting) for those
that waited, but only in the time that a round had left over. With none left it took a second over each turn, and callers gave
up after 60 s in the queue. Gateways listened in the same way.

**Fix.** Each connection that the loop accepts brings in up to 63 more that wait. The library still owns the socket and its errors.

**Test.** `test_a_crowd_that_waits_at_a_listener_is_let_in_within_a_few_turns_of_its_loop` in `tests/wire/test_crowds.py`.

**Cost.** One more system call for a lone caller. While a crowd comes in, a turn holds up to 64 handshakes.
