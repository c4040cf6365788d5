"""Numbered write-once slots, decided by a majority of coordinators. See docs/ledger.md.

`member` holds every rule that safety depends on, and knows no time. `core` adds the timers.
"""
