"""Virtual time: the production cores in one process, on a seeded heap of events.

run, world          one run, and everything in it
scheduler           time, machines and processes
host, agent, rank   a host, and the shells around its cores
coordinator, disk   a coordinator's shell, and what it writes to
network             the training and management networks
nature, observer    faults going in, and the history coming out
"""
