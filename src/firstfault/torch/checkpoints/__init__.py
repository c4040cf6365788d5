"""How a real rank saves and loads checkpoints."""
