"""The simulator: scenarios, simulated hosts, and the checks on what a run observed."""
