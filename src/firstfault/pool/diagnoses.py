"""Which hosts wait for a diagnosis, which are in one, and how each one's last ended.

It is part of the fold, so a coordinator that takes over finds every open diagnosis here. A member
leaves its diagnosis as soon as the ledger has its results, and the last host to leave closes it.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct
from msgspec.structs import replace

from firstfault import records
from firstfault.job.diagnosis import TestResult


class Wanted(Struct, frozen=True):
    """Why a host is to be tested."""

    reason: str
    incident: int | None = None
    pair: str = ""  # the other host, if a verdict named just two
    of_a_path: bool = False  # that verdict found the path between them dead
    of_a_link: bool = False  # it logged an error of a link, which the other end may have caused
    requested: bool = False  # by an operator, so it is tested even if it is quarantined
    tries: int = 0  # diagnoses of it that have shown nothing
    slot: int = 0  # of the entry that called for it. Only a later diagnosis answers it


class Diagnosis(Struct, frozen=True):
    number: int
    order: records.Diagnose
    wanted: dict[str, Wanted]  # of the hosts that are yet to be judged
    slot: int  # of its order's entry
    end: records.Diagnosed | None = None
    ended_ns: int = 0
    results: dict[str, tuple[TestResult, ...]] = {}  # those that the ledger has
    left: frozenset[str] = frozenset()  # members whose part is over
    exchanged: records.Exchanged | None = None

    @property
    def members(self) -> tuple[str, ...]:
        return tuple(h for h in self.order.hosts + self.order.partners if h not in self.left)


class Diagnoses:
    def __init__(self) -> None:
        self.count = 0
        self.queue: dict[str, Wanted] = {}  # oldest first. `Hosts` works it out after each record
        self.open: dict[int, Diagnosis] = {}
        self.taking_part: dict[str, int] = {}  # by member, the number of its open one
        self.latest: dict[str, Diagnosis] = {}  # by host: the last to have judged it

    def testing(self, host: str) -> Diagnosis | None:
        found = self.open.get(self.taking_part.get(host, 0))
        return found if found and host in found.wanted else None

    def is_testing(self, host: str) -> bool:
        return self.testing(host) is not None

    def wanted(self, host: str) -> Wanted | None:
        """Why it waits for a diagnosis, or is in one."""
        under_way = self.testing(host)
        return self.queue.get(host) or (under_way.wanted[host] if under_way else None)

    def begin(self, order: records.Diagnose, slot: int) -> None:
        self.count += 1
        wanted = {host: self.queue.get(host, Wanted("")) for host in order.hosts}
        diagnosis = self.open[self.count] = Diagnosis(self.count, order, wanted, slot)
        self.taking_part.update(dict.fromkeys(diagnosis.members, self.count))

    def end_exchanges(self, record: records.Exchanged) -> None:
        opened = self.open[record.number]
        self._leave(replace(opened, exchanged=record), opened.order.partners, record.results)

    def conclude(self, host: str, record: records.Diagnosed, wall_ns: int) -> Diagnosis:
        """A failure that is heard of late takes the place of the host's last conclusion."""
        if opened := self.testing(host):
            self._leave(opened, [host], record.results)
        self.latest[host] = replace(opened or self.latest[host], end=record, ended_ns=wall_ns)
        return self.latest[host]

    def _leave(
        self, was: Diagnosis, hosts: Collection[str], results: Mapping[str, tuple[TestResult, ...]]
    ) -> None:
        if wanted := {host: why for host, why in was.wanted.items() if host not in hosts}:
            known, left = {**was.results, **results}, was.left.union(hosts)
            self.open[was.number] = replace(was, wanted=wanted, results=known, left=left)
        else:
            del self.open[was.number]
        for host in hosts if wanted else was.members:
            if self.taking_part.get(host) == was.number:
                del self.taking_part[host]
