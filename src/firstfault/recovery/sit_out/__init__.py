"""Who sits out, and who comes back: decided from heartbeats alone, and blaming nobody.

core         the causes for which a replica sits out, and the record that says so
heard        each host's latest word on its part in a replica
twins        how far a late rank's twins have got, and how fast
limits       how long a rank may hold still
admissions   what counts for nothing once a replica is back
shadows      a shadow that holds the others up, and its trials
comebacks    which replicas come back within the step that they left
"""
