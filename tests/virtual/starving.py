"""Starves processes of CPU in virtual time, where work otherwise takes none.

A starved process sleeps for a random time, runs for a moment, and sleeps again. Whatever falls due
while it sleeps waits, in order. Its kernel answers handshakes meanwhile, and its clock runs.

    python -m tests.virtual.starving MODE FIRST_SEED RUNS [long]

runs the fuzzer's scenarios with starved agents, coordinators or both, and prints the wrong answers.
Sleeps last up to half the job's time-out, or with `long` up to three stall limits. No stand-in runs.
"""

import os
import sys
from collections import defaultdict
from contextlib import contextmanager, nullcontext
from multiprocessing import Pool
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from firstfault.config.loading import validate
from firstfault.ledger.core import Ledger
from firstfault.recovery.sit_out.limits import Limits
from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.verdicts import EARLY_NEWS_SETTLES, served
from firstfault.sim.fuzz import modes
from firstfault.sim.history import Chosen, Started, Starved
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
    "aside:",
    "dropped:",
    "scope:",
    "restarts:",
    "epochs:",
    "ledger:",
    "state:",
)


@contextmanager
def starved(kinds, longest_s, seed=0, share=1.0, awake_s=AWAKE_S):
    """That share of the processes of these kinds sleep for up to `longest_s` at a time.

    Gives each machine's sleeps, as they are drawn.
    """
    sleeps = defaultdict(list)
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
            sleeps[process.machine.name].append((until_s, from_s))
            until_s = from_s + draw.uniform(0, awake_s)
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
        yield sleeps


@contextmanager
def with_unread_logs():
    """Otherwise each line that a host prints gives its agent a turn."""
    read = Host._read
    with patch.object(Host, "_read", lambda host, by, line: by.soon(read, host, by, line)):
        yield


def played(scenario):
    """A rank that its agent was long in starting has really held the others up.

    And a record must be right when it is proposed. Its proposer may fall asleep at any time after.
    """
    worlds, proposed_s, propose = [], {}, Ledger.propose

    def timed(ledger, value, now):
        proposed_s.setdefault(value, worlds[0].scheduler.now_s)
        return propose(ledger, value, now)

    with patch.object(Ledger, "propose", timed):
        history = play(scenario, over=worlds.append).observer.history
    for each in {each.slot: each for each in history.of(Chosen)}.values():
        history.add(replace(each, at_s=proposed_s[each.value]))
    first_s, long_s = {}, Limits(scenario.spec().timing).forming_s
    for each in list(history.of(Started)):
        if (late_s := each.at_s - first_s.setdefault(each.generation, each.at_s)) >= long_s:
            history.add(Starved(each.at_s, each.ranks, late_s))
    return Run(scenario, history)


def replacements_of_sleepers(run, sleeps):
    """How the checker would object to moving a replica that a sleeper really kept out of the view."""
    timing = run.job.timing
    for judged in run.judgements:
        at_s, slack_s = run.zero_s + judged.at_s, EARLY_NEWS_SETTLES * timing.settle_s
        slept = tuple(
            host
            for finding in judged.verdict.findings
            for host in (finding.leads if finding.trouble == "healing" else ())
            for from_s, until_s in sleeps.get(host, ())
            if from_s + 0.9 * timing.stall_limit_s <= min(at_s, until_s)
            and at_s < until_s + slack_s
        )
        for replica in served(run, judged.before, slept).intersection(judged.before.healing):
            yield f"blame: verdict {judged.number} came"
            for made in (made for made, plan in run.plans if judged.number in plan.incidents):
                for tied in run.topology.closure([replica]):
                    yield f"dropped: replica {tied} was restarted at {made.at_s:.1f} s"


def wrong_answers(scenario, sleeps=None):
    """Lateness is none. Nor is an answer that names nobody."""
    run = played(scenario)
    honest = tuple(
        f"blame: verdict {judged.number} came"
        for judged in run.judgements
        for late in run.history.of(Starved)
        if not judged.verdict.hosts
        if -late.for_s <= run.zero_s + judged.at_s - late.at_s <= run.job.timing.resync_s
    )
    honest += tuple(replacements_of_sleepers(run, sleeps or {}))
    wrong = (text for text in violations(run) if text.startswith(WRONG) or "Traceback" in text)
    return [text for text in wrong if not text.startswith(honest)]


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
    logs = with_unread_logs() if is_long else nullcontext()
    with starved(KINDS[who], longest_s, seed, share) as sleeps, logs:
        found = wrong_answers(scenario, sleeps)
    limit_s = scenario.timing.collective_timeout_s
    return f"{seed} {who} {longest_s} s, {share}, time-out {limit_s:g}: {len(found)} {found[:2]}"


def _trial(arguments):
    return trial(*arguments)


if __name__ == "__main__":
    mode, first, runs = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    trials = ((mode, seed, "long" in sys.argv[4:]) for seed in range(first, first + runs))
    with Pool(len(os.sched_getaffinity(0))) as pool:
        for line in pool.imap_unordered(_trial, trials):
            print(line, flush=True)
