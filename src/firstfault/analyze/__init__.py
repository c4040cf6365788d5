"""From the files that a dead job left behind to an evidence bundle, and so to a verdict.

`report` calls the rest, in this order. Reading says who said what, and judges nothing:

    collect, logfile, dumps           read each file by itself
    wrappers, repeats                 undo what a collector did, and count a repeat unread
    paths, who, restarts              what its path, its labels and its start-up lines say of it
    zones                             the zone of a line that a collector dated
    runs                              which files are of the run that failed
    listings                          which rows of a cluster's lists are about this job
    names                             the hosts' names, and which host each file is from
    identities, layout, jobfile       the process that each line is of, and each rank's host
    renumbering                       the ranks that a host had only in an earlier start
    kinds                             whether a line is a host's trouble or a process's
    starts, lives, clocks             which start each line is of, once for all rules

The rest turns that into the facts that a live job's agents would have reported:

    stories                           how each process ended
    giving_up                         the words of a process that may only have waited
    lateness                          the times of one
    gaps                              whose silence shows nothing
    log_positions, waits              where its log shows each rank to have been
    dump_positions                    where the dumps do
    ras, outright                     what NCCL's RAS, a launcher or a rerun says of a node
    boots, records, faults            which alarming lines are this failure's
    rivals                            whether an error singles out its host
    evidence                          the bundle, for firstfault.attribution
    doubts, accusers                  whether a sound host could have left the same files
"""
