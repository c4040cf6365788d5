"""What operators are told: costs, incidents and `status`. Nothing is decided on it.

models, words, advice        what is asked and answered, and how it is worded
live, outlook                what one coordinator sees right now, beyond the ledger
history, entries             a reader's copy of the ledger, and its entries in words
status, hosts, incidents     the answers
alarms, diagnoses            what needs an operator, and what tests have shown
costs, goodput               what faults cost
host_errors, spans, alibis   why a host logged errors
storms                       how many errors an incident explains
ordering, trace              an incident's evidence, laid out in time
"""
