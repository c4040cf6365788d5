"""How one line of a real host's logs is read."""
