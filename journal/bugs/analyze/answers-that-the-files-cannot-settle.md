# Wrong answers that the files cannot settle

**Found by.** The project's own list of known issues (K47, K48). **These are open.**

Each has a twin: another incident that leaves the same files, and for which today's answer is the right one. So no rule is right for both.
We also built the weaker answer for four of them, and ran 879 tests of `analyze` on each. Each made its expected failure pass.

| Wrong answer | Its twin | What was tried | Other tests that then failed |
|---|---|---|---|
| A sound host whose logs were cut at the last step is named | The host lost power | Silence is ambiguous unless a peer failed to reach the host | 46, with a reference incident: no vanished host is named |
| A waiter that raises with no word of its wait is named | The rank had a bug | On a host that dates no step, any exception that a script may raise is a lead | 46: plain crashes where only one rank logs |
| An earlier run's ECC error is judged, if no line marks that run off | The GPU failed, the process hung as it left, and its watchdog timed out | A rank's own record is a lead if it then timed out | 4, with a reported incident: a broken GPU goes unnamed |
| Two hosts that raise alike by chance are left out | A bug in the job, or its storage, struck two hosts | They are candidates if they are at most half the job | 13: sound hosts are listed for the job's errors |

We judge each twin to be the likelier incident, so none of these was kept. The others have their own entries:
[a kernel log's zone](a-kernel-logs-zone-cannot-be-seen.md), [a second culprit](a-second-culprit-that-only-waited.md),
[the ends of a send](dumps-cannot-tell-the-ends-of-a-send-apart.md) and [a late kill](a-kill-that-was-reported-late.md).

The agents' logs of an earlier, larger job [now bear a mark](a-rank-that-the-last-job-lacks.md).

Four more were built later, and 489 tests of `analyze` were run on each.

| Wrong answer | Its twin | What was tried | Result |
|---|---|---|---|
| A record in a row of JSON with no level is taken for data | A sample of data quotes an Xid | `content` is the message with or without a level | Its test passed. Three failed in which a sample then gets a sound host convicted |
| A victim is listed beside a kill that is reported late | The error was the script's own, and a monitor killed a hung host later | Only the killed host is named | Its test passed. One failed, which forbids a conviction on those same files |
| An odd NCCL version in a small group names nobody | Any other host is the odd one | All hosts that the files name are candidates | Its test passed, by listing hosts with nothing against them. Three failed |
| A second culprit that only waited is left out | It is sound | Hosts that waited are candidates beside a culprit | Its test still failed, since it cannot be told which of them. 230 others failed |

Two are shown by pairs in `tests/analyze/test_twins.py`. The files are the same byte for byte whichever host had the odd version, and whichever was
silent in a shared file with no labels.

**Test.** `tests/analyze/test_open.py`.
