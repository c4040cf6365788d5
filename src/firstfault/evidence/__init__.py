"""What hosts report: events, positions, and the batches that carry them."""
