"""Draws scenarios from seeds, runs them in virtual time, and scores the results."""
