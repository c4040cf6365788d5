"""A host's agent: a pure core (`core` and its parts), and the shell around it (`host`)."""
