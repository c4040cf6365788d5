# Front processes, and 16,384 hosts

## The problem

One deciding process held a TLS connection to every host. At 16,384 hosts it never finished greeting
them: half of its time went on handshakes, and heartbeats took the rest. At 3,072 the same costs
made first symptoms wait a second for their acks, and a restarted coordinator spend 10 to 20 s on
greetings while its ledger traffic queued behind them.

## Options

| Option | Result |
|---|---|
| Send heartbeats less often in a large job | Not built. A silent host's verdict is late by one period, and handshakes would be no cheaper |
| Let the gateways take the urgent lane too | Not built. A fatal record would share an event loop with the storm |
| Fronts on the one port, for hosts and peers alike | Not built. Every ledger message would pass through a process that is busiest just when a plan is being chosen |
| Tell hosts from peers before TLS, and pass descriptors | Not built. It needs a clear-text preamble or a peek at the ClientHello, to save one line of configuration |
| Fronts with ports of their own, which pass on messages in runs | Chosen |

`firstfault bench ingest --storms 2`, 3,072 hosts, three alternating runs each on a quiet 32-vCPU
machine, with the same driver:

| | In the deciding process (`d6b47ee`) | Four fronts (`9b2a24a`) |
|---|---|---|
| Deciding process, cores | 0.44 to 0.46 | 0.21 to 0.22, and 0.5 in the fronts |
| First symptoms acknowledged, median | 983 to 1,174 ms | 224 to 233 ms |
| Fatal record to the plan at every host, worst | 293 to 303 ms | 199 to 258 ms |
| Other fatal records acknowledged, p99 | 56 to 94 ms | 71 to 94 ms |
| Memory | 580 to 586 MiB | 607 to 617 MiB |

So fronts cost more in total, and take the cost out of the one process that cannot be multiplied.

## Wrong guesses

- We planned for fronts to drop heartbeats that had not changed. A profile showed that the system
  call and TLS were the cost, and that the deciding process can read 33,000 a second in runs.
- We planned a map from host to front. Writing each message to every front, which picks out its own
  hosts, needs no state and survives a host that moves. It would have to go past a few dozen fronts.
- We expected fronts to fix the fatal record's p99, and they did not. The benchmark's driver was
  harsher than an agent: it sent every first symptom within 90 ms and a bulk batch every 90 ms, which
  saturated the machine. An agent paces the first and holds the second. With the driver holding
  batches, p99 was 45 to 55 ms (`17669c6`). With pacing too, and less work for each heartbeat, it was
  30 to 44 ms (`1a761a7`). Most of that gain is the benchmark becoming true to the agent, and not
  the coordinator becoming faster.

## What else grew with the square of the job

Each coordinator sent every host the name of every host: 1.8 GB from each at 16,384 hosts, and again
to any host whose heartbeat came before it had read them. The list now travels as a hostlist, of a
few bytes where hosts are numbered. Names with no pattern gain nothing.

## Settling in 2 s

A replica sits out once its ranks have been still for the settle time, which was capped at 2.5 s.
That left half a second of a 3 s target for deciding, committing and regrouping, and machines took
0.6 to 1.3 s. The cap is now 2 s. Steps longer than the cap were already ridden out, since sitting
out also needs a twin that got further.

## A backlog gave a wrong answer

With fronts, the whole simulated job ran at 131,072 ranks on 45 machines. Its third fault, a hang, got
`no_root` and a full restart. The bundle showed why: the hung host's report was not in it, nor those of
2,778 other hosts. Their heartbeats said that newer reports were on the way, and the coordinator gave up
anyway. An earlier fix had let late hosts restart the give-up clock only in a stall's first 10 s.

| Change | Result, same scenario |
|---|---|
| The clock stands at zero while over 32 hosts that are heard have reports outstanding. A report that was asked for, or at which waiting may end, is marked in its batch's header and passes the queue. A suspect's replica is asked not to pace its reports | All three verdicts right, but in 1.6, 44 and 89 s. No replica sat out |
| Heartbeats and the settle time stretch past 8,192 hosts, and a gateway with many hosts commits less often, so that agents send fewer batches | The dead host's replica sat out. Its verdict took 28 s, and lost time fell from 124 to 13 s. The hang had no verdict when the run ended |

We guessed that the deciding process was the only limit. The machines' network tunnel was also at a
full core, and dropped packets, which made healthy hosts look unheard and set off probes and gap
filling. Each figure is one run, and the first run's dead host (19 s) beat both later ones, so the
spread is as large as the gains. Only the wrong answer is known to be gone; a test in virtual time
holds that.

## The rules in 0.4.0

The [manual](../docs/architecture.md) gives what a user needs. These are the details that it leaves out.

The two lanes share no socket, queue, file or process. Each coordinator has *gateways* that store bulk events unread, *fronts* that hold the agents' urgent connections, one deciding process, and one for the API.

An agent sends at most 16 urgent lines a second, apart from faults, which go first. In a job of over 128 hosts, a stall is only flagged in heartbeats. Coordinators ask for reports where waiting may end, and from a sample of the rest. Heartbeats that repeat, or change as the whole job's do, are taken in bulk.

A coordinator that falls behind ages what hosts say by how far it has read. So it decides late, but on no false silence or stall. `status` and `/metrics` say how far behind it is.
