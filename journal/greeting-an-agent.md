# What only an earlier process knew

Two wrong answers came from a process that had lost what its predecessor knew, and guessed.

## A rank started twice

An agent syncs each start before it makes it. One that lost its disk relied on coordinators to have heard its ranks run. If none had, it started the same generation again.

| Option | Result |
|---|---|
| Let a blank agent wait longer for a coordinator that had heard | This was the old guard. No wait helps if nobody heard |
| Trust a coordinator that had heard the same agent before the plan | Not built. One that lags hears the second agent "before" the plan too |
| A record for each start | Not built. It puts a commit on the path of every swap |
| Record a blank agent before it gets any orders | Chosen. Any entry can carry the greetings, so a job's first record holds nearly all |
| Tell a later blank agent that its ranks are lost | Not built. They may never have started, so the verdict could be false, and a second one quarantines |
| Restart that replica, with no verdict | Chosen. It waits 3 s, so that a coordinator which did hear the ranks can have them called lost |

We first meant to greet only agents that hold a place. But a coordinator that lags could then give a blank agent an old record's orders, and it would pass for one with a memory. Greetings also begin again with each job, or a host that came late to its second job would cost a restart.

| 3,072 hosts in virtual time, one run each | Before | After |
|---|---|---|
| From the job's first record to its first step | 2.007 s | 2.007 s |
| Size of that record | 18 KB | 63 KB |

An agent that comes later waits for one record and its next heartbeat. With no quorum, a blank agent gets no orders.

## An idle spare was named

A host that leaves the job for another's fault is followed, in case it had died too. A new coordinator followed every such host unless the ledger said that it had been heard since. That record came late, so a spare that was switched off as all coordinators restarted was named.

Writing that record at once would only have shrunk the window. Now the ledger says who was *missed*, and a new coordinator follows only those. The error is then silence and not a false name: a host that dies just before another's plan gets no verdict if every coordinator restarts within about 2 s of it. It gets no place either.
