"""Reads each file by itself, and judges nothing.

collect                 finds the files, and says which it skipped
logfile, dumps, jobfile one log, one Flight Recorder dump, and job.json
wrappers, repeats       undo what a collector did, and count a repeat unread
paths, who              what a file's path and a line's labels say of whose it is
appended_runs           where the last run begins, in a file that holds several
giving_up, ras          the words of a wait that no pattern knows, and the rows of a RAS report
"""
