# Convict by test

## The problem

One stall of 50 s quarantined and drained its host, and a dead path left both ends aside until an
operator came. Every look-alike of a broken GPU therefore cost a sound host, and each fix was one
more condition on who may be set aside: whether a host with no agent had hung or rebooted, whether
another suspect's record cleared the rest, which zone a fatal line's date was in. The evidence at
the verdict cannot tell these apart. A test can, and the host is idle anyway.

## The host's state

| Option | Outcome |
|---|---|
| Store a state for each host, and move it by a table | Rejected. Reasons overlap: a suspect is evicted, and then logs a fatal record. Older ledgers name no state either, and a fold that raised on an unforeseen move would not open them |
| Derive the state from the reasons, and check each move against a table in every simulated run | Chosen |

Moving the hosts' part of the fold into `pool/` changed nothing in 80 fixed seeds, half of them
`attribution` and half `everything`: the same records, plans, closings, standings and end times.

`reserved` was meant to make a spare prove that it reaches its future peers. Knocking at spares all
the time does that with no new record, so `reserved` only means that a host has yet to train.

## Who sequences the tests

| Option | Outcome |
|---|---|
| A record for each round | Rejected. It takes eight to ten records a fault, each of which can hold up a plan's slot |
| Send each agent its whole list | Rejected. A pair must start together, and one end may be an hour into the site's command |
| Two records, with the next test a pure function of the heartbeats' results | Chosen. Coordinators agree without talking, and keep only timers |

An agent's restart loses its results, and its partner would not run their test again. A cache at the
coordinator would die with the coordinator. The order names each agent's incarnation instead, and
one that restarts has dropped out.

## Partners

We first took it that partners must be sound, which leaves a full pool with none. But a passed
exchange clears both ends, whoever they are. Only a failure needs sound partners, and the same
diagnosis can show that they are, since they pass with each other. So 16 suspects with no spare test
each other in threes. A partner is not reserved: a plan takes it, and it drops out.

A conviction takes four failures, two before and two after that control, while the host still answers
the probes of those that train. Without the last condition a dead uplink would convict each host
behind it. A firewall on the test's port fails the control too, and the probes then decide.

## What went wrong on the way

- A host whose own port was down could be convicted by its exchanges. A flap of 5 s during the
  tests then quarantined a sound host, at 2 of 5 offsets. A port that is down now ends the diagnosis,
  and convicts only after ten minutes.
- A hang used to be drained at once. A hung GPU whose process cannot be killed never becomes idle,
  so it would now have waited for ever. The same ten minutes fail it.
- A coordinator that alone missed a host kept its last heartbeat, with ranks in it, and would have
  ended every diagnosis of that host.
- Partners sat idle through the site's command, so a second suspect got none.

## Absent hosts return first

Testing an absent host before it returns would make a job that lost a rack wait for 16 diagnoses,
site's command included. It returns as before, and is tested as a spare that any plan may take.

## Two ambiguous verdicts

Counting each against every suspect would quarantine sound hosts by the replica. Counting none lets
a host that hides its fault fail for ever. Two count if their suspects have exactly one host in
common, and the first was not put down to another host or a path. Two unrelated faults that pass
their tests can still single out a sound host that way, within one week.

## Releases

An agent dated each fatal line by its uptime, its date and zone, or its own reading, and a release by
the quickest of a coordinator's messages. Five bugs had come of that, and an undated line was still
wrong both ways.

We first replaced it with a diagnosis of any host that was away at its release. That would have
forgotten a GPU that fell off the bus while its running agent was cut off, whenever the tests missed
it. So a release also says whether any fatal record was known. If none was, a record that the agent
read as it happened stands, since the operator cannot have meant it. What remains for the tests is a
backlog, or a second line on a host that was broken already. With a date, those used to convict.

## Conditions

These count each `if`, `while`, conditional expression, `and`, `or` and filter.

| Part | Before | After |
|---|---|---|
| What a verdict means for a host, with the breaker | 55 | 62 |
| Returns to the pool | 35 | 24 |
| Reasons and standings | 29 | 36 |
| Dating a release, in the agent | 12 | 6 |
| Diagnosis: its fold, trial, conductor and paths | 0 | about 150 |
| Diagnosis in the agent, with the tests | 0 | 59 |

The count rose. The guesses that went had about 30 conditions, and the experiment that replaces them
has about 200. What changed is that a wrong guess about who began a stall now costs a test, and not
a host.

## Wrong numbers, and a successor that matches

A host that lost a comparison and passed its diagnosis was quarantined once its successor matched its twins. That is no test of the host: a script that computes
otherwise for a while leaves the same evidence. It now gets the one more try that any origin gets.

The cost is that try. A lasting error fails as a witness, before any gradient of its counts. In virtual time, a NaN and a spike spoiled no step in a second try, and the host
was then quarantined. A 5% error spoiled 172 more steps there, but simulated ranks have no witness. An error that comes and goes can pass a real witness too, until the screen or a patrol finds it.

That reasoning missed a way in. The outside tester gave the host its second try through a full restart, where nobody is a witness, and a 5% error spoiled all 90
steps that were left. A loop now stays verified across a restart, which mends that for any bad spare. But a restart with no checkpoint, or a new run, has nothing
to compare with. So such a host is left out of those, and fills a vacant place afterwards as a joiner. For a sound one that costs one replica's rejoin. Going back
to the quarantine would have been as safe, and would have kept a sound host out until an operator came.

## The rules in 0.4.0

The [manual](../docs/pool.md) gives what a user needs. These are the details that it leaves out.

A suspect is tested once its agent is heard, its ranks have ended, and it answers the probes of hosts that train. A fenced host that does not answer them is tested after ten minutes. Up to 64 diagnoses run at once, each with up to four hosts.

A plan waits for one only if a process has died, and a full restart cannot do without its host. That host's other ranks are then ended, and the job restarts if it passes.

| Test | Does | Needs |
|---|---|---|
| `compute` | Multiplies matrices with a known result on each GPU, in three precisions, or on the CPU where there is no GPU | NumPy, and PyTorch with CUDA for GPUs |
| `local` | Sums across the host's GPUs over NCCL, or else over Gloo | PyTorch, or it is skipped |
| `peer` | Exchanges data with two other idle hosts, and with the other host of a verdict that named two: over TCP, and then from each GPU over NCCL, or else over Gloo | TCP to `network.probe_port`. Without PyTorch on both hosts it uses only TCP |
| `site` | Runs `agent.diagnosis` | That key, or it is skipped |

Each test is a process under `agent.diagnosis_python`. It ends with its agent, when its host gets a place, or when no coordinator has been heard for 10 s. The health check pauses meanwhile, so a host that a plan takes from a long test is checked again before its ranks start. An exchange is timed only once both ends have loaded.

| What happens | The host |
|---|---|
| A result is wrong, a device gives an error, the site's command fails, or one of these tests hangs | Fails |
| Its exchanges fail twice with each of two hosts, whose own exchange passes, while all three answer every probe | Fails |
| The same, but one of the three missed a probe meanwhile | Is inconclusive, since a switch may have parted them |
| The same, but the job's file lists it under `hosts`, and neither partner | Is inconclusive, since spares may share a switch that drops only the job's transport |
| Its ranks cannot be ended for ten minutes, or it went away alone and its port stays down for as long | Fails |
| Two hosts fail only with each other | Passes, and the path is dead. The two get places together only while one can open a TCP connection to the other |
| A partner dies, or a plan takes it | Is not blamed for that. A suspect that is left with no partner is tried once more |
| No other host is idle, or no exchange works between any of them | Passes on its own tests and the probes, and the result says so |
| A test cannot be run, its agent restarts, or its port goes down | Is inconclusive. A suspect is tried again, after a rest that doubles up to ten minutes |

Partners are spares, or other hosts that are being tested. They stay in the pool, and a partner is never judged. The ledger holds each open diagnosis and agents hold their results, so any coordinator can carry one on. A failure is recorded as soon as it is heard, and its agent keeps it through a reboot. A host that a plan took just before that leaves the job again. No host waits for another's site command.

`firstfault diagnose HOSTLIST` runs the same tests on hosts that run no ranks, as a burn-in or to check a repair. It releases nobody, and under `observe_only` it quarantines nobody.

The built-in tests have these limits:

- Their CUDA and NCCL parts have not run on a GPU.
- They check results and not speed, so only the site's command can fail a slow host. Otherwise that takes a second origin.
- One partner is a host of the job's own list, if any is idle. Until one is, a suspect from that list that fails only its exchanges stays fenced, and is not drained.
- They take seconds, and are no stress test.
- A path that drops the job's transport and carries TCP is reported, but its ends are not kept apart.
- A host with its ports up that no other host reaches stays fenced. It is drained only if it fails a test by itself, since a bad switch and a bad adapter leave the same evidence. `firstfault hosts -s suspect` lists it.
