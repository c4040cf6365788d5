"""A coordinator keeps the evidence, votes in the ledger, and decides. `process` starts it.

Its pure core is `core`, which wires the store, the ledger and `decider` together:

membership                     when the list of coordinators may change
orphans                        records that a `recover` went on without
replay, sifting                what a decider that has just started is shown
rollback_check                 whether agents have seen records that the ledger has lost

It runs as five kinds of process, and `calls` is what they say to each other:

server, call_server            the one that decides, and its answers to the API
front, front_links, backlog    those that hold the hosts' urgent connections, and its end of them
kinds                          which heartbeats they pass on in bulk
keeper, keeping, unseen        the one that stores the urgent lane, its core, and reads of its files
gateway                        those that store the bulk lane
api, local, poster             the API, and its end of the others

They share these:

endpoint, rounds, agenda       their sockets, when they read them, and the work that can wait
ledger_files, ledger_disk      the ledger's files, and the thread that writes them
superseded                     the files of a ledger that a `recover` went on without
thinning                       keeps the ledger's files within their limit
store_disk                     the same for evidence
machine                        what a simulation replaces
"""
