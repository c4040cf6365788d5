"""Which hosts wait for a diagnosis, which are in one, and how each one's last ended.

It is part of the fold, so a coordinator that takes over finds every open diagnosis here.
"""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from firstfault import records


class Wanted(Struct, frozen=True):
    """Why a host is to be tested."""

    reason: str
    incident: int | None = None
    pair: str = ""  # the other host, if a verdict named just two
    of_a_path: bool = False  # that verdict found the path between them dead
    of_a_link: bool = False  # it logged an error of a link, which the other end may have caused
    requested: bool = False  # by an operator, so it is tested even if it is quarantined
    tries: int = 0  # diagnoses of it that have shown nothing


class Diagnosis(Struct, frozen=True):
    number: int
    order: records.Diagnose
    wanted: dict[str, Wanted]
    slot: int  # of its order's entry
    end: records.Diagnosed | None = None
    ended_ns: int = 0

    @property
    def members(self) -> tuple[str, ...]:
        return self.order.hosts + self.order.partners


class Diagnoses:
    def __init__(self) -> None:
        self.count = 0
        self.queue: dict[str, Wanted] = {}  # oldest first
        self.open: dict[int, Diagnosis] = {}
        self.taking_part: dict[str, Diagnosis] = {}  # by member, its latest that is open
        self.latest: dict[str, Diagnosis] = {}  # by host: the last to have judged it

    def is_testing(self, host: str) -> bool:
        return host in self.taking_part and host in self.taking_part[host].order.hosts

    def wanted(self, host: str) -> Wanted | None:
        """Why it waits for a diagnosis, or is in one."""
        under_way = self.taking_part.get(host)
        return self.queue.get(host) or (under_way.wanted.get(host) if under_way else None)

    def drop(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            self.queue.pop(host, None)

    def begin(self, order: records.Diagnose, slot: int) -> None:
        self.count += 1
        wanted = {host: self.queue.pop(host, Wanted("")) for host in order.hosts}
        diagnosis = self.open[self.count] = Diagnosis(self.count, order, wanted, slot)
        self.taking_part.update(dict.fromkeys(diagnosis.members, diagnosis))

    def end(self, record: records.Diagnosed, wall_ns: int) -> Diagnosis:
        opened = self.open.pop(record.number)
        self.taking_part = {h: each for h, each in self.taking_part.items() if each is not opened}
        diagnosis = replace(opened, end=record, ended_ns=wall_ns)
        self.latest.update(dict.fromkeys(diagnosis.order.hosts, diagnosis))
        return diagnosis
