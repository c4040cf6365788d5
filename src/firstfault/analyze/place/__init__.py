"""Puts all the files together: whose each line is, of which start, and how each process ended.

zones, clocks           the zone of a collector's stamps, and how the hosts' clocks line up
other_runs, listings    leave out the files of other runs, and the rows about other jobs
names, layout           the hosts' names, and each rank's host
identities, lines       the process that each line is of
renumbering             the ranks that a host had only in an earlier start
torchrun_restarts       the errors that torchrun has followed with another start
last_start              which lines are of the last start, once for all rules
stories                 how each process ended
log_positions, waits    where its log shows each rank to have been
dump_positions          where the dumps do
"""
