"""The decider alone, with no ledger, agent or rank. Each file under transcripts/ is one test.

A line is something that happens, and the indented lines under it are what is then recorded, in the
words of `firstfault history`. The job has three replicas of two hosts, h0 to h5, and two spares.
Ranks start as they are ordered to, but load their state only when a line says so.
Run with REWRITE=1 to have the records written in, and read the difference.
"""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.core import Decider, Refused
from firstfault.effects import Now
from firstfault.evidence.batch import seal
from firstfault.job.view import Checkpoint
from firstfault.report.history import History
from firstfault.wire.messages import Duty, Heartbeat
from tests.attribution.scene import Scene

TRANSCRIPTS = sorted(Path(__file__).with_name("transcripts").glob("*.txt"))
TICK_S = 0.1
REQUESTS = {
    "pause": lambda: records.Pause("by hand"),
    "resume": records.Resume,
    "evict": lambda *hosts: records.Evict(hosts, "firmware"),
    "release": lambda *hosts: records.Release(hosts),
    "restart": lambda: records.FullRestart("by hand"),
}


class Script:
    """Each public method is a line's first word."""

    def __init__(self):
        self._scene, self._now_s, self._history = Scene(), 0.0, History()
        job = replace(self._scene.job, spares=("spare0", "spare1"), elastic=True)
        self._decider = Decider("c0", ("c0",), job, self._now())
        self._decider.active = True
        self._state = self._decider.state
        self._hosts = [*job.hosts, *job.spares]
        self._loaded, self._broken, self._reported = set(), set(), {}
        self._views_since_s = {}
        self.said = []

    def wait(self, seconds):
        for _ in range(round(float(seconds) / TICK_S)):
            self._now_s += TICK_S
            for host in self._hosts:
                self._decider.on_heartbeat(host, self._beat(host), self._now())
            self._decider.has_read_to(self._now_s)
            self._decider.tick(self._now())
            if value := self._decider.proposal(self._now(), turn=0):
                self._decider.on_chosen(value, self._now())
                self._history.apply(value)
                self.said += [row.text for row in self._history.rows[-1:] if not row.routine]

    def load(self, *replicas):
        self._loaded.update((int(r), self._state.view.generation(int(r))) for r in replicas)
        self.wait(2)

    def break_gpu(self, *hosts):
        state = self._state
        for host in hosts:
            rank, view = state.places[host], state.view
            self._scene.view = view
            event = self._scene.fault(
                rank, "device", view=view.number, generation=view.generation(rank // 2)
            )
            event = replace(event, host=host, epoch=view.epoch, slot=state.slot)
            self._broken.add(host)
            self._reported[host] = event.seq
            self._decider.on_batch(seal([event]), self._now())
        self.wait(3)

    def operator(self, verb, *hosts):
        try:
            self._decider.request(REQUESTS[verb](*hosts), str(self._now_s), "ana", self._now())
        except Refused as refusal:
            self.said.append(f"refused: {refusal}")
        if verb == "release":
            self._broken -= set(hosts)
        self.wait(2)

    def _now(self):
        return Now(self._now_s, int((1e9 + self._now_s) * 1e9))

    def _beat(self, host):
        state, broken = self._state, host in self._broken
        duties = [self._duty(replica, broken) for replica in state.replicas_on([host])]
        running = tuple(duty for duty in duties if duty.replica not in state.view.parked)
        reported = self._reported.get(host, 0)
        beat = Heartbeat(1, state.slot, state.begun, reported, running, not broken, broken=broken)
        if state.view.rescuer in state.replicas_on([host]) & state.replicas.holders:
            beat = replace(beat, checkpoint=Checkpoint(state.view.lineage, state.rescue_step))
        return replace(
            beat, kernels_up=tuple(each for each in self._hosts if each not in state.places)
        )

    def _duty(self, replica, broken):
        view = self._state.view
        generation = view.generation(replica)
        phase = "training" if view.trains(replica) else "ready"
        phase = "down" if broken else phase if (replica, generation) in self._loaded else "loading"
        step = int(self._now_s) if phase == "training" else 0
        duty = Duty(replica, generation, phase, view.number, step, moving=not broken)
        return replace(duty, whole_view=self._whole_view())

    def _whole_view(self):
        """A view has its first step after a second, once all its members have loaded."""
        view, members = self._state.view, self._state.view.members(self._state.job)
        stands = not self._state.replicas_on(self._broken).isdisjoint(members)
        if not stands and all((each, view.generation(each)) in self._loaded for each in members):
            since_s, _ = self._views_since_s.get(view.number, (self._now_s, 0))
            self._views_since_s[view.number] = since_s, self._now_s
        return max((n for n, (a, b) in self._views_since_s.items() if b - a >= 1), default=-1)


@pytest.mark.parametrize("path", TRANSCRIPTS, ids=lambda path: path.stem)
def test_transcript(path):
    script, lines = Script(), []
    for line in path.read_text().splitlines():
        if line.startswith(" "):
            continue
        lines.append(line)
        if line and not line.startswith("#"):
            verb, *arguments = line.split()
            getattr(script, verb)(*arguments)
            lines += [f"    {text}" for text in script.said]
            script.said.clear()
    text = "\n".join([*lines, ""])
    if os.environ.get("REWRITE"):
        path.write_text(text)
    assert text == path.read_text()
