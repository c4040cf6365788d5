# Virtual time, the oracle and the fuzzer

## One meaning for each fault

Two harnesses run the same scenario files. With a copy of the faults in each, a scenario could pass
in one and mean something else in the other, and the fuzzer's results would say nothing about real
processes. So the injector (when, whom) and the physical model (what) are pure, and both harnesses
only carry out their output. The shells still differ, and that did bite once: after an agent's
restart, the virtual shell told it only of ranks that were alive, where the real one reports every
rank that has left a trace. A rank that died in between read as "lost to a reboot", which gave a wrong
verdict that no real agent would have caused. The virtual shell now adopts as the real one does.

## True happens-before

The oracle must say whether a symptom happened before a fault, with no help from the rules' own
clock. Options:

| Option | Cost | Verdict |
|---|---|---|
| True time | none | Too strict alone: it also rejects a symptom that was earlier but concurrent, which no evidence could show. The checker uses it for real processes, where there is nothing better |
| A vector clock on every message | 96 KiB a message at 24,576 ranks | Not tried: a step there is hundreds of thousands of messages |
| Log deliveries, and search backward from the fault | One tuple a message, only between the first symptom and the last fault | Chosen. No other message can lie on a path from a symptom to a fault, so a run with one fault logs nothing |

## What the oracle got wrong

- It called a wait false when the awaited rank had completed its send. Behind a dead switch the send
  completes and the message never arrives, so the wait is real. It now asks the network.
- It judged a wait by the ranks' state when the verdict appeared, and let a waiter off if that had
  since changed view. Once sitting out was on by default, nearly every waiter had, and the check was
  empty. The planted false wait stopped being caught, which is how we knew. It now keeps the ranks'
  state at every regroup.

## What the fuzzer got wrong

Of the failures in the first batches, more were the simulator's than the system's:

- A job-wide `raise` during a restart met only the ranks that existed at that instant, so one host
  threw alone and was rightly blamed. A storage stall likewise stopped late starters a step before
  the rest. Both now meet every rank at one step.
- `stale_rejoin` fired on a host whose ranks had not been replaced, so its forged fault was a
  believable lie from a host in good standing. Only fenced ranks are zombies now.
- Drawing a dead path looped for ever on a job in which no two hosts talk directly.
- Storms never began when a full restart killed every rank before one logged a symptom.

The system's, in the same batches: a rank that hung while a full restart loaded was never named, so
the job restarted again and again; and the checkpoint store took a zombie's write when the one rank
that showed it new views was dead. A later batch found a refill that moved a host from under a
replica which it did not restart. All three are in `tests/virtual/test_regressions.py`.

## Speed

We expected the heap to dominate. Sampling a run of 500 hosts and 4,000 ranks gave a flat profile: 40%
in the simulated ranks, 34% in the virtual shell, 9% in agents and 4% in coordinators, with no function
over 9%. Sending events that are due now past the heap, and reading the clock once a delivery, took 20
simulated seconds from 20.9 to 17.7 CPU seconds (one run each, on a busy machine). Going much further
would mean faking collectives instead of passing their messages, and the oracle's truth is those
messages, so we stopped. The fuzzer gets its rate from small jobs, and from ending a run once the whole
job has trained for longer than any fault could hide.
