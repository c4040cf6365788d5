"""Starves processes of CPU in virtual time, where work otherwise takes none.

A starved process sleeps for a random time, runs for a moment, and sleeps again. Whatever falls due
while it sleeps waits, in order. Its kernel answers handshakes meanwhile, and its clock runs.

    python -m tests.virtual.starving MODE FIRST_SEED RUNS [long]

runs the fuzzer's scenarios with starved agents, coordinators or both, and prints the wrong answers.
Sleeps last up to half the job's time-out, or with `long` up to three stall limits.
"""

import sys
from collections import defaultdict
from contextlib import contextmanager
from multiprocessing import Pool
from random import Random
from unittest.mock import patch

from firstfault.config.loading import validate
from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.fuzz import modes
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.agent import AgentProcess
from firstfault.sim.virtual.coordinator import CoordinatorProcess
from firstfault.sim.virtual.host import Host
from firstfault.sim.virtual.run import play
from firstfault.sim.virtual.scheduler import Scheduler

KINDS = {"agents": (AgentProcess,), "coordinators": (CoordinatorProcess,)}
KINDS["both"] = KINDS["agents"] + KINDS["coordinators"]
AWAKE_S = 0.3  # at most, between two sleeps
WRONG = (
    "blame:",
    "fault:",
    "stuck:",
    "aside:",
    "dropped:",
    "scope:",
    "restarts:",
    "epochs:",
    "ledger:",
    "state:",
)


@contextmanager
def starved(kinds, longest_s, seed=0, share=1.0):
    """That share of the processes of these kinds sleep for up to `longest_s` at a time."""
    at, on_datagram = Scheduler.at, Host.on_datagram
    spans, draws = defaultdict(lambda: (0.0, 0.0)), {}

    def wakes_at_s(process, now_s):
        if (draw := draws.get(process.name)) is None:
            draw = draws[process.name] = Random(f"{seed} {process.name}")
            if draw.random() >= share:
                spans[process.name] = 0.0, float("inf")
        from_s, until_s = spans[process.name]
        while until_s < now_s:
            from_s = until_s + draw.uniform(0, longest_s)
            until_s = from_s + draw.uniform(0, AWAKE_S)
        spans[process.name] = from_s, until_s
        return from_s

    def when_awake(scheduler, owner, due_s, call, args):
        if (wakes_s := wakes_at_s(owner, scheduler.now_s)) > scheduler.now_s:
            return at(scheduler, wakes_s, owner, when_awake, scheduler, owner, due_s, call, args)
        if isinstance(owner, CoordinatorProcess):  # as its fronts tell it
            owner.core.decider.has_read_to(due_s - owner.machine.booted_s)
        return call(*args)

    def deferring(scheduler, at_s, owner, call, *args):
        if isinstance(owner, kinds):
            call, args = when_awake, (scheduler, owner, max(at_s, scheduler.now_s), call, args)
        at(scheduler, at_s, owner, call, *args)

    def through_the_agent(host, *datagram):
        (host.agent or host.kernel).soon(on_datagram, host, *datagram)

    with (
        patch.object(Scheduler, "at", deferring),
        patch.object(Host, "on_datagram", through_the_agent),
    ):
        yield


def wrong_answers(scenario):
    """Lateness is none. Nor is an answer that names nobody."""
    run = Run(scenario, play(scenario).observer.history)
    return [text for text in violations(run) if text.startswith(WRONG) or "Traceback" in text]


def drawn(mode, seed, is_long=False):
    draw, tables = Random(seed), modes.draw(mode, seed).tables
    last_s = max((fault.get("at_s", 0) for fault in tables["fault"]), default=0)
    tables["duration_s"] = min(tables["duration_s"], last_s + 200)
    who, longest_s = draw.choice(list(KINDS)), draw.choice((0.5, 1.5, 4.0, 10.0))
    longest_s = min(longest_s, tables["timing"]["collective_timeout_s"] / 2)
    scenario, share = validate(tables, Scenario), draw.choice((0.3, 1.0))
    if is_long:
        longest_s = draw.choice((1.5, 3.0)) * scenario.spec().timing.stall_limit_s
        share = draw.choice((0.1, 0.3, 1.0))
    return scenario, who, longest_s, share


def trial(mode, seed, is_long=False):
    scenario, who, longest_s, share = drawn(mode, seed, is_long)
    with starved(KINDS[who], longest_s, seed, share):
        found = wrong_answers(scenario)
    limit_s = scenario.timing.collective_timeout_s
    return f"{seed} {who} {longest_s} s, {share}, time-out {limit_s:g}: {len(found)} {found[:2]}"


def _trial(arguments):
    return trial(*arguments)


if __name__ == "__main__":
    mode, first, runs = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    with Pool(4) as pool:
        for line in pool.imap_unordered(
            _trial, ((mode, seed, "long" in sys.argv) for seed in range(first, first + runs))
        ):
            print(line, flush=True)
