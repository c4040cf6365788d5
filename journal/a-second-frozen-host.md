# A second frozen host held the job for 51 s

## The problem

On real PyTorch, one host was stopped for 15 s, and another 9 s after it woke. The first held the job for 4.2 s, and the second for 51 s, with or without a standby. The simulator had never shown it, since its frozen hosts' kernels fall silent too. With kernels that answer, as after SIGSTOP, it gave 3.1 s and 49.6 s.

## The cause

A host whose kernel answers may only have a starved agent. So its silence had to last four times as long as any agent had lately slept. The first freeze was remembered as a 15 s sleep, and held against every host.

## What each change gains

The survivors' stall, with 1 s steps, in virtual time. `tests/policy/test_frozen_hosts.py` has the cases.

| Change | Case | Before | After |
|---|---|---|---|
| A silence that the job waited for, until its replica sat out, is no sleep | The same host freezes again | The stall limit, by the rule | 3.0 s |
| A lone silence outlasts only its own host's sleeps | Another host, after a 3 s freeze that dropped nobody | 12 s, by the rule | 3.1 s |
| Either | Another host, after a 15 s freeze | 49.6 s | 3.0 s |
| With a standby ready, a lone silence waits for no sleep and no probe | A first freeze | 3.1 s | 1.0 to 1.5 s |
| The same, with 10 s steps | 1 s before a step's end | 5.0 s | 1.7 s |

The wait exists because a sleeper can hide the real cause, and its probes count for nothing. If every other replica's hosts have been heard throughout, there is nothing to hide behind. With a standby, a wrong guess costs the step in flight and no other.

We first let a lone silence count at once beside a late rank of its own replica too. An existing test showed that on a starved site that drops a replica which is merely half a pass late. So the shorter wait holds only once the whole job waits.

## A sound replica that sat out

A starved agent slept through a step in which its replica was the slowest, by uneven passes. One twin had waited 9 s, which was taken for the whole job's wait.

| Tried | Result |
|---|---|
| Ask four times that twin's usual wait, in place of 1.5 | No gain: it usually waits 0.7 s, being often the last |
| Ask that every other replica be late, the last to arrive too | Mended |

If a host slows down just as its agent and stand-in sleep, no evidence differs from a freeze. Both sit out, blame nobody and return, and a test runs the two. A rank that answered its twins' probes itself would tell them apart, and is the next thing to try.

## Not changed

A hang still takes four times its pass, standby or not. Healthy passes take up to three times their twins', and under a global batch a needless sit-out costs everyone a round of 3.4 s.
