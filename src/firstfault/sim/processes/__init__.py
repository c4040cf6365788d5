"""Runs a scenario as real processes, on real sockets and disks.

director   decides when faults fire, and reads the ledger as any client would
share      one machine's part: it plays the kernel of its hosts, and keeps the history
pack       a process that holds one agent or one rank, or many of either if the job is too big
"""
