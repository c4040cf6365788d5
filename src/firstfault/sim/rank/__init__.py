"""The simulated rank: a pure core that trains a toy model over the real step protocol."""
