"""Virtual time: the production cores in one process, on a seeded heap of events."""
