"""An outside check of firstfault's promises, written from its manuals alone.

Nothing here imports the product. It starts the documented commands, speaks the HTTP API, and reads
the process table and the ranks' logs. See docs/promises.md.
"""
