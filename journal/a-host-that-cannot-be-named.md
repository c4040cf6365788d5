# Replacing a host that cannot be named

## The problem

A *mute* host's kernel answers, and its agent does not. All its processes may be frozen, or only its agent and stand-in may be
[starved](a-starved-machine.md). One test decided both whether it was named and whether it was replaced, so each mistake was paid twice.

- The outside check (seed 88303) froze hosts as their ranks started or joined, and got answers after 100 to 277 s. The only other way
  to a plan, `StalledHealing`, waits while a host is suspected, and a mute host always is. Under the defaults that is 47 minutes.
- A starved host that was a whole replica was named after any sit-out of its own, even one that a mismatch elsewhere had caused.

## What we found

`tests/virtual/test_mute_hosts.py` freezes a host in virtual time and lets its kernel answer. We drew 70 such runs, with a second fault
and with coordinators that restart, and read one stuck bundle of the outside check.

| Cause | Now |
|---|---|
| No rank that has loaded waits for a host whose replica is starting | A finding that names nobody, `mute_host`, moves the replica at the stall limit |
| The rules took a probe's word that the kernel answers, and the verifier did not. It rejected their ambiguous verdict, and a coordinator that has restarted may have no other word | Both take either |
| The stall's clock began again when the coordinators restarted | The probers' own clocks date it |
| A joiner that stood by never "waited", so the frozen replica never sat out | It is left out, as for any other sit-out |
| Two mute replicas and their only waiter made one ambiguous verdict, and so a full restart (seed 88202) | That verdict waits one more stall limit, in which a sit-out can clear the waiter |
| Heartbeats did not show a mismatch | A late rank gives its operation's name |
| Four sit-outs made a mute host flaky | They do not count |

## Options

| Option | Result |
|---|---|
| Count the waits of ranks that load | Not built. It names every agent that sleeps before it has started its ranks |
| Shorten `StalledHealing`'s wait | Not built. It has only one coordinator's clock, and would race the rule that can name the host |
| A finding with no host, timed by the silence alone | It thrashed. A spare that was already asleep was due at once, and a starved run (`attribution` 7028, `long`) had 14 such plans in 32 s |
| The same, also timed from the replica's restart, with a wait that doubles, and with the host barred from its place | Kept. A host that freezes as it loads is replaced within 3 s of the stall limit, or 6 s if all coordinators restart meanwhile |
| Never name a mute host that is a whole replica | Built, and undone. It removed a field and three conditions, but `SIGSTOP` of one host of a data-parallel job then named nobody |
| Name it only if it really held the job up | Kept |

That last test fails in three cases: its ranks had yet to start or join, its only twin waited in an operation that was new to it, or the others'
steps stayed slow without it, as behind a slow link. We first compared the median of nine steps. The link was swapped after four, so
the median never moved, and the last three steps are used.

## Fresh runs

Of 80 further drawn freezes, 73 were replaced within 8 s of the stall limit. Three of the rest were our own mistakes, and are mended. The wait for a
sit-out also held up one mute host alone, and a freeze before the first step was timed from its sit-out. The other four had two replicas, both in trouble.

Of 49 new starved runs (`attribution` from 3100000, `long`), none named a sound host. In one, several sleepers' replicas sat out together, and in
one a host that had really hung stayed aside while its agent slept. The outside check found no violation with seed 88303 (244 failures) or 88202 (131).
Its runs do not repeat exactly, and they froze only nine hosts.

## What is left

If no replica can train on without the mute host, nothing sits out, and the full restart waits for the time-out.

A host that really stops for a few seconds, while its agent and stand-in sleep through the whole stall limit, is named as the origin. That
is true, and it is not told from one that stayed frozen.

## A rank that gave up behind a slow link

A like mistake was in proof by elimination. A peer that had finished an operation cleared itself, however late it had come, so the sound
rank that timed out waiting for it was named. Each report was true, but they were a second apart. Once a rank has given up, a bundle
now holds each report's age, and the peer must have made its last move before that. In 160 drawn runs with one very slow link, no verdict
left out that link's host or was attributed to another: 82 named the link, 96 were ambiguous, and 17 named nobody.
