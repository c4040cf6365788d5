"""Short ways to write a scenario and run it."""

from firstfault.config.loading import validate
from firstfault.sim.outcome import conclude
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import run


def scene(*faults, **tables):
    """By default 4 replicas of 2 hosts, with 0.5 s steps and a 3 s time-out."""
    return validate({"duration_s": 10, "fault": list(faults), **tables}, Scenario)


def fault(kind, *target, **keys):
    when = {} if "on" in keys else {"at_s": 1.0}
    return {"kind": kind, "target": list(target), **when, **keys}


def outcome_of(scenario, cores=None):
    return conclude(scenario, run(scenario, cores))
