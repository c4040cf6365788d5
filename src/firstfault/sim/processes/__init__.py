"""Runs a scenario as real processes, on real sockets and disks.

run, span, layout, keys    a run on one machine or across several, and what goes where
director                   decides when faults fire, and reads the ledger as any client would
share, kernel, nursery     one machine's part: it plays its hosts' kernel, and keeps the history
pack, setting              a process that holds one agent or one rank, or many if the job is big
agent, rank, zombie        what a pack holds
coordinators               real coordinators, on machines that misbehave
fabric, storage            the training network, and the checkpoint store
stopwatch, meter           where the time goes, in the job and on the machines
control, pipe, recorder    faults going down, and observations coming up
"""
