"""From a verdict to a plan, and the job state that the records add up to.

The job's state is a fold over the ledger's records, so it is the same on every coordinator that
has read as far. Everything else here drafts the next record from that state and from what one
coordinator hears. A draft has no effect until the ledger chooses it, and one that loses its slot
is thrown away. So these invariants need only hold from one state to the next:

- An epoch opens with the one record that holds its plan.
- A place has at most one holder, and a host holds at most one place.
- A partial plan restarts only the replicas that depend on its roots. A full one gives its reason.
- A host with a fatal record or an eviction gets no new place until it is released.

state                           what the records (firstfault.records) add up to, in these parts:
replicas, casebook, identity    each replica's state; incidents and plans; which ledger this is
supplies, stranded              which hosts a plan could use right now
incidents, holds, rescue        a verdict, and when it gets its plan
unmoved                         a named hang that heartbeats alone show to have lasted
writers                         whose checkpoints a restart may load, after a reboot
planner, placement              which replicas restart, and on which hosts
healing, unstarted, retries     ranks that fail to heal or to start; when another try cannot help
closings, sanctions             how a verdict closes, and what that means for its hosts
fatal_records                   those that get no verdict
returns, witnesses              how a host that was replaced comes back to the pool
gate                            the check of every verdict and plan, with these rules of its own:
hearing, withdrawals            what is not heard is no evidence; no live replica is replaced
planned_work                    evictions and resizes, one change at a time
evictions, moves                those that wait, so as to roll nothing back, or to lose no batch
resizing, rollbacks             another number of replicas; an earlier checkpoint
sit_out                         going on without a replica, and taking it back
laggards                        hosts that stay slow, or keep dropping out
wrong_numbers                   replicas that have lost comparisons with their twins
newcomers                       agents that get no orders until the ledger has greeted them
upkeep, requests                admissions and refills; operators' requests
finishes, ending                scripts that have run to their end; the job's end
"""
