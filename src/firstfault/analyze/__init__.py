"""From the files that a dead job left behind to a verdict, in three stages that `report` calls.

    read      each file by itself: its lines, and whose they say they are
    place     all files together: the run, host and rank of each line, and how each process ended
    judge     grades each fact as proof or lead, runs the rules, and ranks the leads

A stage imports only those before it.
"""
