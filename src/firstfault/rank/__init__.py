"""What every rank runs, simulated or real: the step protocol and its fences."""
