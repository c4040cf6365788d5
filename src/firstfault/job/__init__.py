"""The job: its shape, its groups, and the view of who is training."""
