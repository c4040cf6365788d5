"""Ranks that share a process do not lengthen a step by taking turns, up to a bound."""

import asyncio
import selectors
import time
from itertools import pairwise
from types import SimpleNamespace

import pytest

from firstfault.config.loading import validate
from firstfault.job.view import View
from firstfault.rank.run_folder import Assignment
from firstfault.sim import history as seen
from firstfault.sim.physical.physics import Physics
from firstfault.sim.processes import control
from firstfault.sim.processes.fabric import Fabric, _Packet, _Parcel
from firstfault.sim.processes.layout import Layout
from firstfault.sim.processes.rank import RankShell
from firstfault.sim.processes.setting import Setting, Surroundings
from firstfault.sim.rank.core import Rank
from firstfault.sim.scenario import Scenario
from firstfault.wire.peers import Address

STEP_S = 10.0
TABLES = {
    "job": {"tp": 1, "pp": 1, "dp": 8},
    "timing": {"step_s": STEP_S, "collective_timeout_s": 600.0},
}


class Clock(selectors.SelectSelector):
    """Time passes only while the loop waits, or a message is handled."""

    now_s = 1000.0

    def select(self, timeout):
        self.now_s += timeout or 1e-6
        return []


def play(monkeypatch, tmp_path, message_s):
    """How long steps take, if each message takes that long."""
    clock, told, on_message = Clock(), [], Rank.on_message

    def slowly(rank, message, now):
        clock.now_s += message_s
        return on_message(rank, message, now)

    async def main():
        layout = Layout(validate(TABLES, Scenario), [Address("127.0.0.1", 10_000)], packs=1)
        around = Surroundings(Setting(layout, None, tmp_path, tmp_path), told.append)
        no_network = SimpleNamespace(listen=lambda *_, **__: asyncio.sleep(0))
        fabric = Fabric(layout, around.physics, no_network)
        for rank, host in enumerate(layout.job.hosts):
            assignment = Assignment(
                host=host, rank=rank, local_rank=0, generation=0, run_dir="", log_path=""
            )
            launch, no_store = control.Launch(rank, assignment, View()), SimpleNamespace()
            no_store.call = lambda *_: None
            RankShell(launch, around, fabric, no_store, told.append)
        await asyncio.sleep(7 * STEP_S)

    monkeypatch.setattr(time, "monotonic", lambda: clock.now_s)
    monkeypatch.setattr(Rank, "on_message", slowly)
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner:
        runner.run(main())
    reports = (each for each in told if isinstance(each, control.Report))
    history = seen.History(each for report in reports for each in report.observations)
    firsts_s = {each.step: each.at_s for each in reversed(history.of(seen.Applied))}
    return [later - at_s for at_s, later in pairwise(sorted(firsts_s.values()))][1:]


def test_a_packs_turns_are_made_up(monkeypatch, tmp_path):
    steps_s = play(monkeypatch, tmp_path, message_s=0.004)  # 0.28 s for a sum and a vote
    assert len(steps_s) >= 4
    assert steps_s == pytest.approx([STEP_S] * len(steps_s), abs=0.01)


def test_turns_that_take_longer_than_a_pass_can_absorb_still_show(monkeypatch, tmp_path):
    assert min(play(monkeypatch, tmp_path, message_s=0.03)) > STEP_S + 0.5


def test_a_message_pays_its_connections_least_delay_whatever_the_senders_clock(monkeypatch):
    clock, arrivals_s, ahead_s = Clock(), [], 500.0

    async def main():
        layout = Layout(validate(TABLES, Scenario), [Address("127.0.0.1", 10_000)], packs=1)
        fabric = Fabric(layout, Physics(layout.scenario), None)
        fabric.ranks["h0", 0] = lambda message, at_s: arrivals_s.append(at_s)
        for sent_s, took_s in ((1001.0, 0.05), (1002.0, 0.002), (1003.0, 0.3)):
            clock.now_s = sent_s + took_s
            packet = _Packet([("h0", 0)], None, sent_s + ahead_s - 0.1)
            fabric._receive("connection", _Parcel(sent_s + ahead_s, [packet]))
            await asyncio.sleep(0)

    monkeypatch.setattr(time, "monotonic", lambda: clock.now_s)
    asyncio.run(main())
    assert arrivals_s == pytest.approx([1000.95, 1001.902, 1002.902], abs=0.001)
