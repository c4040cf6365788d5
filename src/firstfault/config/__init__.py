"""The configuration file: a cluster's coordinators, its job, and their settings.

cluster             the whole file
endpoints           only what a reading command needs of it
job, agent, hooks   its tables
loading, writing    TOML in and out, for scenarios too
"""

CONFIG_VARIABLE = "FIRSTFAULT_CONFIG"  # tells commands and ranks where the file is
