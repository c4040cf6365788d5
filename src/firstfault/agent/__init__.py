"""A host's agent: a pure `core`, and the `shell` around it.

Its ranks meet it through `firstfault.rank.client`.
"""
