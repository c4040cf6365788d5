"""Grades each fact as proof or lead. Only proof can name a host.

records, boots          which of a host's alarming records are this failure's
faults, rivals          which errors are proof, and whether they single out a host
lateness                whether a process that failed may only have given up a wait
second_hand             whether its error may have come of another host in any way
outright                what a launcher, a roll call, NCCL's RAS or a rerun says of a node
gaps                    whose silence shows nothing
evidence                the bundle, for firstfault.attribution
doubts, accusers        whether a sound host could have left the same files
leads                   whether a list of candidates is complete, and the leads in order
"""
