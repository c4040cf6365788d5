# A ledger that trusts no disk

## The problem

One plan for each epoch needs consensus, and coordinators may come back on old or empty disks.
Paxos and Raft both assume that a disk remembers. Fail-over also had to cost under 0.25 s, which
leaves little room for an election time-out. [docs/ledger.md](../docs/ledger.md) has the result.

## Decisions

**Safety in a file with no clock.** `member.py` holds every rule that safety needs, and `core.py`
only decides when to call it. So the exhaustive search runs production code and has no timers to
enumerate. It numbers each member state and message, runs the code once for each pair, and skips a
state already seen with more messages in flight. That covers about 25,000 states a second.

**How a life gets its number.** It must exceed every earlier life's, with no disk to say what those
were. The published scheme spends a round on asking. Here a life is a guess (wall-clock seconds,
then 30 random bits), and any peer that knows a higher one makes the member start over above it. The
random bits also prove that a report answers this life's hello, so one round does both jobs. The
tests run with no wall clock, and the search tries guesses on both sides of the last life.

**Holding back, instead of electing.**

| Option | For | Against |
|---|---|---|
| A leader with a lease | One round trip a decision | Its time-out is on the path of the worst case |
| Rivals back off by fixed times | Simplest | With 0.5 s syncs, each rival outbids the last before it finishes |
| A proposer pings every 25 ms, and others wait while it does | Takeover in about 0.1 s at any disk speed; no traffic when idle | Two round trips a decision |

The third was built. The extra round trip is about 1 ms, some twenty times a day. Rivals that cannot
hear each other still need a doubling back-off, so that is there too.

**A failed sync is a slow sync.** Restarting the coordinator would begin a new life, and with one of
three already dead, a few seconds of a full disk would then need an operator. The member has lost
nothing from memory, so it keeps its replies back and writes the same records again.

**Agents as witnesses.** If most disks roll back together, no coordinator can know. Refusing to start
when most disks look empty was considered. It misses old disks, and it blocks a cluster whose
members merely started late. Heartbeats already say how many records each agent has seen, so a
freshly started ledger is compared with them. The check ends after 10 s, so that one confused agent
cannot stop a running cluster.

## Wrong guesses

- A member at first refused to propose while any peer claimed a longer ledger. A peer that can be
  heard but cannot hear would then have stopped everyone. Proposing for a decided slot is harmless,
  so the rule went.
- The first random search never caught the missing crash vector, in 404 runs. The case needs a value
  that reaches a bare majority, one voter that forgets at once, and those who know to vanish.
  Aiming faults at the moment of a vote or a decision caught it in 13 of 189 runs, and replying
  before the sync in 10 of 152.
- With three members the planted crash-vector bug is out of reach for ledger votes: a proposer's own
  vote comes first, and a restarted member must catch up from that proposer. The search finds it with
  five members (after 437,540 states), or with three when own votes may lag, which the suite uses.
- A fourth planted bug, catching up from peers that have not caught up themselves, was not found by
  the random search in about 1,000 runs. It takes two lost disks of five while the third holder is away, and
  `test_peers_that_have_not_caught_up_are_no_majority_to_catch_up_from` now aims at that.

## The rules in 0.4.0

The [manual](../docs/ledger.md) gives what a user needs. These are the details that it leaves out.

### Deciding a slot

A majority decides each slot by single-decree Paxos, in two round trips and two syncs. Every coordinator runs the rules. The first that is up proposes, and the others hold back while it pings them. After 80 ms of silence the next takes over, finishing any accepted value first. So a dead or frozen minority adds under 0.25 s to a decision.

A coordinator with a full disk casts no vote, but still learns decisions and lets peers catch up. One whose data directory is removed or replaced exits. One with another history is ignored, with its events and its list of members, and `status` names it, unless a `recover` explains that.

### Slow coordinators

A peer counts as down after 2 s of silence, or three of its round trips if that is longer, up to 60 s. The median of the last five round trips counts, so one pause changes nothing. A disk counts as stuck after 5 s, or three times its slowest recent write. So a slow majority still decides, at its slowest member's pace, and nobody else is waited for.

`status` names a coordinator whose answers or writes take over 1.5 s. It asks for an operator if no majority can do without a slow one.

### Restarts and lost disks

A coordinator cannot tell that its disk is an old snapshot, so each start begins a new *life*. Before that life votes, acknowledges events or answers a current read, it copies the decisions, votes and urgent evidence of its peers. It needs enough caught-up peers to form a majority without it, which is three of the other four, or both of the other two. Failing that, it needs all its peers.

Every message names the latest known life of each coordinator, and a reply from a life that is over does not count. These are the crash vectors of Michael, Ports, Sharma and Szekeres (DISC 2017).

So once a majority has restarted together, decisions wait for every coordinator, or for an operator's `recover`. That holds with no reboot too, since a machine's snapshot can include its memory. A first start also needs them all, because a new disk looks like a lost one.

At least three agents are told of each record, and heartbeats give the count and a checksum of the last. If a majority confirms that the ledger holds fewer, or another in that slot, records are lost. `status` says so, and that agent follows no orders. Nothing is then decided until a later disk is restored or an operator runs `recover`. One agent's word stops decisions only in the first 10 s after a start, until the file's job has first begun, or if the job has no other host. Later that takes two.

A coordinator gives agents no orders while no majority answers it.

A coordinator votes before it is **repaired**, with its bulk events back too. Until then, `/healthz` answers 503, and its disk counts as lost.

### A bare majority

When a bare majority agrees, in a fresh roll call, that the rest have not answered for 4 s, it *excuses* one of them. A coordinator that was paused starts its 4 s again. The excused one's votes are void until it has caught up. The others copy each other's votes and evidence, and can then restart one at a time, on any disk. `status` says when this holds, usually 0.1 to 0.3 s later.

A restart before that point waits for the absent coordinators or for `recover`. If only the bulk events were not yet covered, decisions go on, and the one that restarted asks for either before it counts as repaired. Decisions also wait if the excused coordinator returns just as another is lost.
