"""Runs a scenario in virtual time."""

import gc
import hashlib
import math
import traceback
from collections.abc import Callable
from functools import partial

import msgspec

from firstfault.sim import history as seen
from firstfault.sim.history import History
from firstfault.sim.oracle.judge import objections
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.ground import Cores
from firstfault.sim.virtual.inspector import Inspector
from firstfault.sim.virtual.nature import Nature
from firstfault.sim.virtual.world import VirtualWorld

EPSILON_S = 1e-6  # so that rounding adds no stride
STRIDE_S = 0.25  # how often the run looks at whether it is over
START_LIMIT_S = 120.0  # beyond the job's own times, for its first step
DRAIN_LIMIT_S = 10.0  # for the last events to be acknowledged
STORM_LIMIT_S = 120.0  # past the scenario's end, for a storm to finish


def run(scenario: Scenario, cores: Cores | None = None) -> History:
    """The history of the run, with the oracle's objections in it as `Trouble`."""
    return play(scenario, cores).observer.history


def play(
    scenario: Scenario,
    cores: Cores | None = None,
    over: Callable[[VirtualWorld], bool] | None = None,
) -> VirtualWorld:
    """The same, but returns the whole world as the run left it. `over` can end it sooner."""
    world = VirtualWorld(scenario, cores)
    Nature(world)
    observer, inspector = world.observer, Inspector(world)
    thresholds = gc.get_threshold()
    gc.set_threshold(1_000_000)  # a large job is millions of live objects, and few cycles
    try:
        _live(world, inspector, over or (lambda _: False))
    except Exception:  # a core that raises is a finding of the run, with a seed that repeats it
        observer.add(seen.Trouble, f"at {world.scheduler.now_s:.6f} s: {traceback.format_exc()}")
    finally:
        gc.set_threshold(*thresholds)
    observer.flush(before_s=world.scheduler.now_s)
    _read_back(world)
    observer.add(seen.Finished, "virtual", 0)
    for objection in objections(scenario, observer.history, world.trace):
        observer.add(seen.Trouble, f"oracle: {objection}")
    return world


def digest(history: History) -> str:
    """Equal for two runs only if they observed the same things at the same times."""
    return hashlib.sha256(msgspec.msgpack.encode(list(history))).hexdigest()


def _live(world: VirtualWorld, inspector: Inspector, over: Callable[[VirtualWorld], bool]) -> None:
    timing, hosts = world.scenario.timing, world.hosts.values()
    run_while = partial(_run_while, world, inspector)
    patience_s = START_LIMIT_S + 10 * (
        timing.resync_s + timing.step_s + timing.collective_timeout_s
    )
    run_while(lambda: world.injector.origin_s is None and not over(world), patience_s)
    if world.injector.origin_s is None:
        return
    duration_s = world.scenario.duration_s
    run_while(lambda: not over(world), world.injector.origin_s + duration_s - world.scheduler.now_s)
    end_s = partial(world.injector.end_s, duration_s)
    run_while(lambda: world.scheduler.now_s + EPSILON_S < end_s() and not over(world), math.inf)
    run_while(lambda: any(h.noise.storming and h.kernel.alive for h in hosts), STORM_LIMIT_S)
    world.scheduler.run_until(world.scheduler.now_s + STRIDE_S)  # open batches are sealed
    owed = [(host, key) for host in hosts for key in host.spool]

    def draining() -> bool:
        reachable = (pair for pair in owed if world.physics.management_open(pair[0].name))
        return any(host.agent and host.backlog is None and k in host.spool for host, k in reachable)

    run_while(draining, DRAIN_LIMIT_S)


def _run_while(
    world: VirtualWorld, inspector: Inspector, unfinished: Callable[[], bool], limit_s: float
) -> None:
    scheduler = world.scheduler
    end_s = scheduler.now_s + limit_s
    while scheduler.now_s < end_s and unfinished():
        scheduler.run_until(min(scheduler.now_s + STRIDE_S, end_s))
        inspector.ask_status()


def _read_back(world: VirtualWorld) -> None:
    """From the coordinators that are up, unless a majority is not: then from every disk."""
    everyone = list(world.coordinators.values())
    up = [machine for machine in everyone if machine.process]
    for machine in up if 2 * len(up) > len(everyone) else everyone:
        batches = (batch for file in machine.disk.lanes.values() for batch in file.read())
        world.observer.add(seen.ReadBack, machine.name, tuple(map(seen.receipt, batches)))
