"""The agent's shell, which owns its sockets, files, processes and clocks.

service, setup, host       the process, its settings, and its event loop
follow, inotify, health    what it reads of the host
inventory, stacks          which processes are the job's, and where a stalled rank is
spool, links, datagrams    its disk and its sockets
rank_processes, launch     its hold on each rank
spawn, waiter              rank processes that outlive it
users                      running them as another user
"""
