"""Virtual time: the production cores in one process, on a seeded heap of events.

Each file knows only those below it.

run                 one run, from its first event to its checks
nature, inspector   faults going in; what an operator or the oracle would see of the whole
world               the hosts and coordinators of one run
host, coordinator   the two kinds of machine
agent, rank         the shells around a host's cores
ground              what every machine stands on: time, physics, the networks and the history
network, observer   the training and management networks; the history coming out
pending             faults that wait for a rank to start, or to reach a phase of its step
scheduler, disk     time, machines and processes; what a coordinator writes to
"""
