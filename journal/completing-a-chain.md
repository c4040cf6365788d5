# Completing a chain

## The problem

A dead GPU is named about 60 ms after its record. With 10 s steps nobody has waited on it by then, and the
storm has not begun. On 45 machines half of the chains reached no waiter, and "earliest" and "loudest" were
missing or came from the incident before. The plan must not wait for any of this.

## Who writes the rest

| Option | For | Against |
|---|---|---|
| The deciding process, from heartbeats and urgent reports | It also runs in virtual time | It never reads the bulk lane, so it knows a count for each host and no kinds. The last positions would add to its load at the peak |
| **The API process, from the store** | It has every event, and no decision waits for it | Virtual runs have no API process, so the fuzzer never sees this record |

The second was built. What can be known at once goes in the verdict itself: a `needs` link counts the ranks that
cannot end their step without the root. An agent records its ranks' positions as it stops them, in the bulk
lane. The follow-up runs the same rules on the verdict's bundle plus those positions, so its waits pass the same
verifier, and it keeps that bundle.

"Loudest" came from the previous incident because an agent added every error line to the current epoch's count,
though the line was stamped with an earlier one.

## A live root's stack

`faulthandler` needs a signal, and a handler in every rank. A signal can cut short a native call in a job that
was only slow, it does nothing to a stopped process, and its dump of all threads is not safe while they run.
py-spy reads from outside, and works on a stopped process. It needs leave to read the rank's memory, so an agent
that adopted its ranks may get no stack. The agent starts it when a stall is first reported and never waits for
it; the report that carries the verdict comes most of a minute later.
