"""Checks a run's history against the promises and the scenario's expectations.

This is the only code that knows both what was injected and what the system concluded.
"""

from firstfault.sim.checker.checks import check, violations

__all__ = ["check", "violations"]
