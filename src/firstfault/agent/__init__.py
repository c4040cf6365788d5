"""A host's agent: a pure core, the shell around it, and the files where it meets its ranks.

The core, in the order that a log line passes through it:

    contract, core             what goes in and comes out, and how the parts are composed
    triage                     reads the line, and chooses its lane
    hardware, ports            what trusted records say, and whether the job depends on it
    reporter, stillness, pace  where the ranks are, and when to say so
    recorder, outbox           events, batches, and their way to a majority
    pulse, probes              heartbeats, and probes of other hosts
    crew, process, last_words  the ranks that the orders put here, and why each one ended

The shell:

    service, setup, host       the process, its settings, and its event loop
    follow, inotify, health    what it reads of the host
    inventory                  which processes, GPUs and adapters are the job's
    spool, links, datagrams    its disk and its sockets
    seats, launch              its hold on each rank
    spawn, waiter              rank processes that outlive it

What a rank imports: `client`, which finds its `seat` and publishes to its `board`.
"""
