"""The hosts: where each stands, which are spares, and how one leaves service and returns.

lifecycle        a host's states, and the moves between them
hosts            the hosts' part of the fold over the ledger
standing         the reasons against each host
greetings        which agent of each host may have been told of the job
outages          which hosts went away together
breaker          a limit on quarantines in an hour
diagnoses        which hosts wait for a diagnosis, and which are in one
trial            the tests of one diagnosis, and what their results show
conductor        orders and closes diagnoses, and asks agents for their tests
paths            keeps the ends of a dead path apart
"""
