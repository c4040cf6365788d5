"""A history, and the ledger that its reads add up to, with the job's state at each slot."""

import functools
import itertools
import math
from dataclasses import dataclass
from typing import Any

from audit import history
from audit.history import Note


@dataclass(frozen=True)
class Entry:
    slot: int
    at_s: float
    request_id: str
    record: dict[str, Any]
    before: list[str]
    """Each place's holder before this entry."""
    after: list[str]

    @property
    def plan(self) -> dict[str, Any]:
        return self.record.get("plan") or {}

    @property
    def closings(self) -> list[dict[str, Any]]:
        """`Dismiss` is the short way to close incidents as resumed."""
        if self.record["type"] == "Dismiss":
            blank = {"how": "resumed", "aside": {}, "struck": [], "clears": []}
            return [{"incident": number, **blank} for number in self.record["incidents"]]
        return [*self.record.get("closings", ()), *self.plan.get("closings", ())]

    @property
    def aside(self) -> list[tuple[str, dict[str, Any]]]:
        """Each host that it sets aside, with the standing that it gives."""
        parts = [self.record, *self.closings]
        return [item for part in parts for item in part.get("aside", {}).items()]


def recurring_ranks(verdict: dict[str, Any]) -> list[int]:
    """The ranks of an error that has followed the job. Its verdict names no host."""
    findings = [each for each in verdict["findings"] if each["rule"] == "recurring_error"]
    return [rank for finding in findings for rank in finding["ranks"]]


class Record:
    def __init__(self, notes: list[Note]) -> None:
        self._notes = notes
        self.of = functools.cache(self._of)
        self.values = {note["sha"]: note["entry"] for note in self.of("value")}
        self.shas: dict[int, str] = {}
        for read in self.of("ledger"):
            for slot, sha in enumerate(read["shas"], read["since"]):
                self.shas.setdefault(slot, sha)
        self.job: dict[str, Any] = {}
        self.entries = self._fold()
        self.planned = [entry for entry in self.entries if entry.plan]
        self.rulings = self.typed("Ruling")
        self.incidents = dict(enumerate(self.rulings, 1))

    def _of(self, *kinds: str) -> list[Note]:
        return history.of(self._notes, *kinds)

    def succeeded(self, *kinds: str) -> list[Note]:
        return [note for note in self.of(*kinds) if note["status"] == 200]

    def typed(self, name: str) -> list[Entry]:
        return [entry for entry in self.entries if entry.record["type"] == name]

    def open_faults(self, at_s: float) -> list[Note]:
        """The blameworthy faults injected before `at_s`, and since the job was last whole."""
        return [note for note in self.open_failures(at_s) if note["blameworthy"]]

    def open_failures(self, at_s: float) -> list[Note]:
        whole_s = max((n["at_s"] for n in self.of("whole") if n["at_s"] < at_s), default=-math.inf)
        return [note for note in self.of("failure") if whole_s < note["at_s"] < at_s]

    def stopping_faults(self, at_s: float) -> list[Note]:
        """Those of the open faults that stopped a rank."""
        return [fault for fault in self.open_faults(at_s) if fault["rank"] is not None]

    def named_faults(self, ruling: Entry) -> list[Note]:
        """The latest open fault of each host that a verdict names."""
        latest = {fault["target"]: fault for fault in self.open_faults(ruling.at_s)}
        return [latest[host] for host in ruling.record["verdict"]["hosts"] if host in latest]

    def has_ended(self, fault: Note, by_s: float) -> bool:
        """Whether the audit had let this stall go on its way."""
        ends = (n for n in self.of("stall ended") if fault["at_s"] < n["at_s"] < by_s)
        return fault["what"] != "host dead" and any(n["host"] == fault["target"] for n in ends)

    def _fold(self) -> list[Entry]:
        entries, holders = [], []
        for slot in itertools.takewhile(self.shas.__contains__, itertools.count()):
            value = self.values[self.shas[slot]]
            record = value["record"]
            if record["type"] == "Begin":
                self.job, holders = record["job"], record["job"]["hosts"]
            moves = (record.get("plan") or record).get("moves", {})
            added = max(map(int, moves), default=0) + 1 - len(holders)  # by a resize
            after = list(holders := [*holders, *[""] * added * bool(moves)])
            for place, host in moves.items():
                after[int(place)] = host
            at_s = value["wall_ns"] / 1e9
            entries.append(Entry(slot, at_s, value["request_id"], record, holders, after))
            holders = after
        return entries
