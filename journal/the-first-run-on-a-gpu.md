# The first run on a GPU

`tests/gpu` first ran at 0.3.0, once, on one H200 with PyTorch 2.11 and NCCL 2.28.9: 57 passed, 4 failed and 5 had not finished
when the run was stopped. One failure was probably the test's own limit under load. The stand-ins had shared our wrong beliefs.

| Seen | Cause | Fix | Test on stand-ins |
|---|---|---|---|
| A joiner's stream stalled in `reduce()`. The verdict was ambiguous with its sound twin, and the job restarted from step 0 | A rank showed as in the sum once its CPU was. All members had then entered, and nothing singled one out | Until its device has come to the sum, a rank shows as at its own work | `test_a_rank_whose_stream_stalls_ahead_of_its_sum_is_named_alone` |
| An aborted asynchronous all-reduce was published as complete | We took the watchdog's result to tell success from failure. After the script's own abort it says success | No result counts once the group is aborted | `test_nor_is_an_asynchronous_one_that_the_watchdog_then_calls_a_success` |
| Every diagnosis between two hosts ended in "invalid usage" | Both ends were on one machine, and NCCL refuses two ranks of one host on one GPU | Such ends get their own `NCCL_HOSTID`, as ranks do. A misuse of NCCL is inconclusive, and no failure | `test_two_hosts_that_share_a_gpu_sum_over_nccl` |
| A survivor died of SIGSEGV as it exited | Not known: there was no stack | See below | `test_no_communicator_is_left_for_the_interpreters_exit` |

**The stall.** Once the stand-in's stream could stall, the same job gave the very verdict and full restart on a CPU. With the fix it named
the joiner's host alone, and no survivor restarted. That job takes a minute, so the test that stays is a smaller one.
The flag outlasts the group's abort. Otherwise the rank would look ready as soon as it sat out, and be let in again with its stream still stuck.

**The crash.** Reading found two ways in which a communicator met the interpreter's exit, and the stand-in shows both. Calls that were
begun behind a failed one stayed in their queue, and kept it alive. And the exit waited only 2 s for an abort, which takes 0.5 s on an idle
host. Both are closed. A third suspect is NCCL's RAS thread, which talks to dead peers and has crashed for others (NVIDIA/nccl issue 1996).
We did not turn it off on a guess, nor skip the exit handlers, which would hide any cause.
