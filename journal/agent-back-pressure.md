# What the agent does when it cannot send

Without a quorum, a loud host's unacknowledged events grow without limit. Something has to give.

| Option | Outcome |
|---|---|
| Stop reading the logs | Rejected. A fatal record is a line in the same log, and would wait behind the backlog for as long as the outage lasted |
| Drop the oldest batches | Rejected. The start of a storm is the part that explains it, and streams would have holes that readers cannot tell from loss |
| Keep reading and classifying; count bulk lines instead of recording them | Chosen. Sequence numbers stay gapless, faults still go out, and the lines are still in the host's files |

The spool is not synced. An event is promised only once a majority has it, and a sync in the event
loop would put a slow local disk in front of a fatal record's send. For the same reason the record
that a host is broken is written unsynced. The one sync is before a rank starts, where forgetting
would let a rebooted host start a generation twice.

Logs are followed with inotify, one instance for each event loop, and polled only when none can be
had. Polling nine files every 50 ms on 3,072 packed hosts would be over half a million system calls
a second, and would add up to 50 ms to every verdict.

## A wrong guess about stillness

A rank's stillness first ran from its last move, across views, so that one fault's plan could not
reset another's deadline. Fuzzing found the catch: a rank waited 6 s for someone else, a plan came,
and it happened to pause for 1 s just then. With 7 s of stillness in an old view it was convicted.
Now a rank that was waiting counts from the first view that it missed. One that waited on nobody
keeps its age.
