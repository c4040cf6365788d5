"""Which agent of each host may have been told of this job. It is part of the fold.

An agent syncs each start before it makes it, so only one that has lost its disk could start a rank
twice. Such an agent is *blank*, and nothing on its host can tell what the last one did. So the
ledger *greets* each host before it gets a job's orders, and each blank agent before it gets any. A
host's first agent can have started nothing. A later blank one starts only what is planned after it.
"""

from typing import NamedTuple

from firstfault import records
from firstfault.records import Entry
from firstfault.wire.messages import Heartbeat

FIRST_FORMAT = 7  # before it, any host may have had orders


class Greeting(NamedTuple):
    incarnation: int
    spent: int  # an earlier agent there may have started generations up to this one; -1 if none


class Greetings:
    def __init__(self) -> None:
        self._latest: dict[str, Greeting] = {}  # by host

    def apply(self, entry: Entry, epoch: int) -> None:
        """`epoch` is the one before the entry."""
        record, latest = entry.record, self._latest
        if isinstance(record, records.Begin):
            latest.clear()
        if entry.format < FIRST_FORMAT:
            latest.update(dict.fromkeys(_listed(record), Greeting(0, -1)))
        for host, incarnation in entry.greets.items():
            latest[host] = Greeting(incarnation, epoch if host in latest else -1)

    def has_greeted(self, host: str, incarnation: int | None = None) -> bool:
        latest = self._latest.get(host)
        return latest is not None and incarnation in (None, latest.incarnation)

    def may_have_started(self, host: str, generation: int) -> bool:
        """Of the agents that the host had before its latest."""
        return host in self._latest and generation <= self._latest[host].spent


def _listed(record: records.Record) -> tuple[str, ...]:
    if isinstance(record, records.Begin):
        return *record.job.hosts, *record.job.spares
    return record.hosts if isinstance(record, records.AddSpares) else ()


def is_blank(beat: Heartbeat, ledger: int) -> bool:
    """Whether its agent remembers nothing of this ledger."""
    return not beat.slot or beat.ledger not in (0, ledger)
