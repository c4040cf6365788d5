"""The evidence store: a grow-only set of batches, on disk at every coordinator."""
