"""The configuration file: a cluster's coordinators, its job, and their settings."""
