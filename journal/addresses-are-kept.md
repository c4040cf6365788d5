# Addresses are kept, and names are looked up beforehand

## The problem

Hosts are found by name by default, and every look-up happened at the moment of need. An independent model tester
showed two results on real processes in network namespaces, with real name servers.

| Trigger | Before | After |
|---|---|---|
| A rank is killed in a 10 s outage of the name servers | No step for 72 s, and a rollback of the whole job | No step for 1 s |
| A host loses power, and its record is withdrawn | Never named; no step in 140 s | Named, and the others took 96 steps in those 52 s |

There were three places: a rank's link to a new neighbour, Gloo's look-up of the rank's *own* name at every regroup, and a
witness's first probe of a host. An earlier fix had gone the other way, since an address that was cached for ever
kept a host that came back with a new one out of the pool.

## Options

| Option | Why not, or why |
|---|---|
| Cache at first use | It is what probes did. The first use is the fault |
| Every agent looks up every host | 268 million look-ups at 16,384 hosts |
| Every agent looks up its partners: its replica and its twins | 208 names a host in the main job. It misses witnesses, which are chosen from all over the job, and a spare, which has no partners until the plan |
| Coordinators send every host the whole table | 1 GB at each greeting of 16,384 hosts, and a host's own word would override the site's name service |
| Each host tells its own address in heartbeats, and others ask for what they could not look up | One look-up a host. It costs a heartbeat's delay, and needs a coordinator |

We built the third and the last. Partners are needed within milliseconds and with no coordinator, so they are looked up
beforehand. The last covers everybody else, and only while look-ups fail.

## What we had missed at first

- **The answer to a ping needs an address too.** Replies go to the sender's configured name, and never to a packet's source. So in an
  outage a sound host could not answer a far witness, and a failed look-up on the *target* became evidence against it. The sealed ping now carries its sender's address.
- **A silent server is worse than a failing one.** The event loop's look-ups share a pool of four threads, so a few that hang
  for 10 s hold up the rest. Each look-up has a thread of its own, and nothing that has an address waits for one.
- **A host's own address is the one that must be fresh.** A new agent took it from its predecessor's file, and could not listen once the host had moved. The script for the
  earlier bug caught that. It now waits up to 3 s for a look-up, and only then uses the file.
- **When to forget.** A withdrawn address may be given to another machine, whose kernel would then answer for a dead host. But a failure of the servers
  says nothing of the name. So only a denial counts, and only after 15 minutes.

## Not done

`MASTER_ADDR` stays a name [unless the servers fail](bugs/agent/a-restart-waited-for-the-name-servers.md). PyTorch's store retries a name until it resolves, but would retry a stale address for ever.

## The rules in 0.4.0

The [manual](../docs/hosts.md) gives what a user needs. These are the details that it leaves out.

A process keeps each address that it has looked up, and refreshes it in the background every 5 s while it is in use. A failed look-up changes nothing. A name is forgotten only after the name servers have denied it for 15 minutes.

An agent looks up the hosts of its replica and its twins as soon as it has a place, and hands the addresses to its ranks. All agents together ask for at most 2,000 names a second. Each also tells the coordinators its own address, and they pass it to any host that cannot look it up. So replicas regroup, spares join and dead hosts are named while the name servers are down. An unchanged script gets `MASTER_ADDR` by name, as from torchrun. If the servers fail, or say nothing for 3 s, `init_process_group` uses the kept address.
