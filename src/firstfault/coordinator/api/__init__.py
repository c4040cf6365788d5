"""What operators use: the HTTP API and its client, the page, metrics and hooks.

models, errors, words        what is asked and answered
server, guard, app, schema   a request's way in
service, posting             the link to the coordinator, for all that changes something
reports, history             every read, from a copy of the ledger
status, hosts, incidents     the answers
goodput, host_errors         what faults cost, and why a host logged errors
spans                        which stored errors an incident can explain
follow_ups                   completes a verdict once its storm has passed
ordering, trace              an incident's evidence, laid out in time
page/, metrics, hooks        the other ways to hear of it
client, transport, tokens    the caller's side
archive                      the same reads, from a data directory
"""
