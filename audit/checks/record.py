"""A history, and the ledger that its reads add up to, with the job's state at each slot."""

import functools
import itertools
import math
from dataclasses import dataclass
from typing import Any

from audit import history
from audit.history import Note
from audit.layout import replicas_at

FREEZES = ("host frozen, then a zombie", "host dead")


@dataclass(frozen=True)
class Entry:
    slot: int
    at_s: float
    request_id: str
    record: dict[str, Any]
    before: list[str]
    """Each place's holder before this entry."""
    after: list[str]
    plan: dict[str, Any]
    """A later job's `Begin` opens an epoch, so it stands here as an operator's full restart."""
    size: int
    """The job's replicas after this entry."""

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


def _as_a_restart(begin: dict[str, Any], epoch: int, size: int) -> dict[str, Any]:
    plan = {"epoch": epoch, "scope": "full", "trigger": "operator", "escalation": "operator"}
    plan |= {"reason": "start", "replicas": list(range(size)), "incidents": []}
    return plan | {key: begin[key] for key in ("restore", "moves", "parked")}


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

    def lineage(self, epoch: int) -> int:
        full = [entry.plan["epoch"] for entry in self.planned if entry.plan["scope"] == "full"]
        return max((e for e in full if e <= epoch), default=0)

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

    def lone_waiters(self, ruling: Entry) -> set[str]:
        """Each sound host that an ambiguous finding pairs with a frozen one of its own replica.

        A frozen host's kernel answers here, so its agent may only be starved, and its ranks may be
        the ones that wait.
        """
        frozen = {f["target"] for f in self.named_faults(ruling) if f["what"] in FREEZES}
        found: set[str] = set()
        for each in ruling.record["verdict"]["findings"]:
            if (each["rule"], each.get("outcome")) != ("unseen_root", "ambiguous"):
                continue
            hosts = {*each["hosts"]}
            ours = [replicas_at(self.job, at) for at, h in enumerate(ruling.before) if h in hosts]
            if len(hosts) == len(ours) == 2 and hosts & frozen and ours[0] & ours[1]:
                found |= hosts - frozen
        return found

    def has_ended(self, fault: Note, by_s: float) -> bool:
        """Whether the audit had let this stall go on its way."""
        ends = (n for n in self.of("stall ended") if fault["at_s"] < n["at_s"] < by_s)
        return fault["what"] != "host dead" and any(n["host"] == fault["target"] for n in ends)

    def _fold(self) -> list[Entry]:
        entries, holders, epoch, size = [], [], 0, 0
        for slot in itertools.takewhile(self.shas.__contains__, itertools.count()):
            value = self.values[self.shas[slot]]
            record = value["record"]
            plan = placing = record.get("plan") or {}
            placed = dict(enumerate(holders))
            if record["type"] == "Begin":
                self.job, placing = record["job"], record
                placed, size = (
                    dict(enumerate(self.job["hosts"])),
                    record.get("size") or self.job["dp"],
                )
                plan = _as_a_restart(record, epoch + 1, size) if holders else {}
                holders = holders or self.job["hosts"]
            epoch, size = plan.get("epoch", epoch), plan.get("size") or size
            placed |= {int(place): host for place, host in placing.get("moves", {}).items()}
            after = [
                placed.get(n, "") for n in range(max(len(holders), max(placed, default=-1) + 1))
            ]
            before = holders + [""] * (len(after) - len(holders))
            at_s = value["wall_ns"] / 1e9
            entries.append(
                Entry(slot, at_s, value["request_id"], record, before, after, plan, size)
            )
            holders = after
        return entries
