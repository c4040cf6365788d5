# What the rules are allowed to believe

## The problem

Reports from 3,072 hosts are taken at different moments and arrive late, twice or never. A
wait-for graph built from them can show a picture that never existed. Working through cases
before writing the rules turned up one that blames an innocent host with perfectly honest input:

1. X waits a long time in collective k for a slow peer, and reports that.
2. The peer wakes. Everyone completes k. X's report that it moved is delayed.
3. Something else stalls the job. The others report that they completed k.

X now looks stuck in a collective that its peers completed, which is how a dead GPU looks.

## Options

| Option | Cost | Why or why not |
|---|---|---|
| Compare arrival times or HLCs of the reports | nothing | A larger HLC does not prove "after", and arrival time is exactly what lag breaks |
| Confirm each verdict with a second round of snapshots, as in two-phase deadlock detection | a round trip and up to 3,072 more reports, from each of five coordinators, on the path to the verdict | Sound, but it puts the slowest host on the critical path |
| First-hand ages, plus a watermark in each heartbeat | one integer in a heartbeat | Chosen |

These were weighed on paper; only the third was built.

## The choice

Every duration that convicts is measured by one process on one monotonic clock: how long a rank
has been still, a port down, a probe failing. A snapshot is complete in itself, so only a host's
latest counts. The heartbeat names that latest snapshot, and a host whose snapshot has not arrived
is treated as unknown. The settle time is at least three heartbeats, so by the time that X's peers
have held still in step 3, X's heartbeat has given its stale report away.

Unknown is cheap to handle, because a host that cannot reach the coordinators needs the same
treatment: three hosts probe it and relay its answer.

## Wrong guesses

- The first version took a relayed event from one prober. That let any agent speak for any host.
  Two must now agree.
- "Waiting ends at a host that nobody hears and that fails probes" seemed enough for a silent host.
  It blames a host whose agent is dead while its ranks wait, innocently, on a hang elsewhere. Probes
  therefore have three results, and a refusal from the kernel means that the host is up.
- Keeping a stall's age across views by not counting redone work as progress looked tidy. After
  any six-second stall every rank would then be overdue, and a two-second flap during the redo would
  convict. The age lives on the cause instead: the hung rank ignores the new view and keeps its own
  age, and a failing probe keeps running.
- A rank that is stuck where its peers finished is not always a culprit: a crash elsewhere, in the
  middle of a collective, leaves the same picture. That rule became one of last resort.
- Two harmless pauses in a row can outlast the time-out together. Ranks give up, nobody is guilty,
  and the only listed remedy was a full restart. A regroup (the same members redo the step) is now
  tried first. It also sorts the doubtful case: a rank with a dead device does not follow it.
