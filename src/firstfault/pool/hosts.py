"""The hosts' part of the fold over the ledger: which are known, and where each stands.

It knows nothing of replicas or plans. Whoever folds the job tells it which hosts hold places.
"""

from collections.abc import Collection, Container, Iterable

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Finding, Verdict
from firstfault.evidence.events import Event
from firstfault.job.spec import Job
from firstfault.pool.diagnoses import Diagnoses, Wanted
from firstfault.pool.lifecycle import HostState
from firstfault.pool.standing import FENCED, Kind, Reason, Standings, is_fenced
from firstfault.records import Aside, Closing, Entry, Record

_UNTIL_A_RELEASE: tuple[Kind, ...] = ("record", "diagnosis", "eviction")


class Hosts:
    def __init__(self) -> None:
        self.known: dict[str, None] = {}  # the job's hosts and spares, in order of arrival
        self.added: dict[str, None] = {}  # by an operator, so that they outlast a job's file
        self.removed: frozenset[str] = frozenset()  # from the pool, so they cannot offer themselves
        self.standings = Standings()
        self.released: dict[str, int] = {}  # host -> the slot of an operator's latest release
        self.lately_released: dict[str, int] = {}  # and its stamp, unless it was missed
        self.unrecorded: set[str] = set()  # of which it knew no fatal record
        self.echoed: dict[str, int] = {}  # host -> the stamp up to which link errors are explained
        self.diagnoses = Diagnoses()
        self.paths: dict[tuple[str, str], int] = {}  # that are dead, and when that was found
        self.explained: set[int] = set()  # incidents that a diagnosis put down to a host or a path

    def state_of(self, host: str, *, has_place: bool, has_trained: bool) -> HostState:
        standings = self.standings
        why = standings.aside.get(host)
        if self.diagnoses.is_testing(host) and not has_place:
            return HostState.DIAGNOSING
        if why:
            return HostState.FENCED if is_fenced(why) else HostState.QUARANTINED
        if has_place:
            return HostState.ACTIVE if has_trained else HostState.RESERVED
        if host in standings.noted:
            return HostState.QUARANTINED
        if host not in self.known:
            return HostState.RETIRED
        return HostState.PROBATION if host in standings.returned_at_ns else HostState.SPARE

    def pool(self, holders: Collection[str]) -> list[str]:
        """Hosts that may be given a place, if they are healthy."""
        out = self.standings.unplaceable
        return [host for host in self.known if host not in holders and host not in out]

    def is_void(self, record: Event) -> bool:
        """Whether a fatal record is from before a release, or is a link's and is dealt with."""
        host = record.host
        is_dealt_with = record.is_link_record and (
            record.wall_ns <= self.echoed.get(host, -1) or self._awaits_a_test_of_its_links(host)
        )
        return is_dealt_with or record.slot < self.released.get(host, 0)

    def apply(self, record: Record, entry: Entry, slot: int) -> None:
        """`record` is the entry's, brought up to date, and `slot` counts it too."""
        standings, wall_ns = self.standings, entry.wall_ns
        match record:
            case records.Begin():
                self._begin(record.job)
            case records.AddSpares():
                self.known.update(dict.fromkeys(record.hosts))
                self.added.update(dict.fromkeys(record.hosts if entry.request_id else ()))
                self.removed -= frozenset(record.hosts)
            case records.RemoveSpares():
                for host in record.hosts:
                    self.known.pop(host, None)
                    self.added.pop(host, None)
                self.removed |= frozenset(record.hosts)
                self.diagnoses.drop(record.hosts)
            case records.Evict():
                why = Aside("evicted", record.reason)
                for host in record.hosts:
                    standings.add(host, Reason("eviction", record.reason, wall_ns, None, why))
            case records.SetAside():
                self._set_aside(record, wall_ns)
            case records.Return():
                for host in record.hosts:
                    standings.bring_back(host, ["absent"], wall_ns)
            case records.QueueDiagnosis():
                self._queue(record, wall_ns, requested=bool(entry.request_id))
            case records.Diagnose():
                self.diagnoses.begin(record, slot - 1)
            case records.Diagnosed():
                self._conclude(record, wall_ns)
            case records.Release(incident=int(number)):
                standings.withdraw(record.hosts, number)
            case records.Release():
                standings.release(record.hosts)
                self.diagnoses.drop(record.hosts)
                self.paths = {p: at for p, at in self.paths.items() if not {*p} & {*record.hosts}}
                if not record.automatic:
                    self.released.update(dict.fromkeys(record.hosts, slot))
                    self.unrecorded = self.unrecorded.difference(record.hosts) | {
                        *record.unrecorded
                    }
                    self.lately_released.update(dict.fromkeys(record.hosts, wall_ns))

    def close(
        self, closing: Closing, verdict: Verdict, holders: Container[str], wall_ns: int
    ) -> None:
        """Each origin is to be tested, unless it is quarantined or has kept its place."""
        self.standings.close(closing, verdict, wall_ns)
        for finding in verdict.findings:
            for host in finding.hosts:
                is_a_spare = host not in holders and host not in self.standings.aside
                if is_fenced(closing.aside.get(host)) or (is_a_spare and host in closing.struck):
                    self.diagnoses.queue[host] = _wanted(host, finding, closing.incident)

    def place(self, holders: Iterable[str]) -> None:
        """These have just been given places, so they can be tested no more."""
        self.diagnoses.drop(host for host in holders if host not in self.standings.aside)

    def age(self, oldest_ns: int) -> None:
        """After each record."""
        self._forget_tests_of_the_condemned()
        self.standings.age(oldest_ns)
        self.paths = {path: at_ns for path, at_ns in self.paths.items() if at_ns >= oldest_ns}

    def _awaits_a_test_of_its_links(self, host: str) -> bool:
        wanted = self.diagnoses.wanted(host)
        return wanted is not None and wanted.of_a_link

    def _forget_tests_of_the_condemned(self) -> None:
        """Only a release brings these back, so only an operator has them tested."""
        queue, has = self.diagnoses.queue, self.standings.has
        waiting = (host for host in self.standings.aside if host in queue)
        out = (host for host in waiting if any(has(host, kind) for kind in _UNTIL_A_RELEASE))
        self.diagnoses.drop([host for host in out if not queue[host].requested])

    def _queue(self, record: records.QueueDiagnosis, wall_ns: int, requested: bool) -> None:
        queue, why = self.diagnoses.queue, Aside("suspect", record.reason, returns=True)
        for host in record.hosts:
            queue[host] = replace(queue.get(host, Wanted(record.reason)), requested=requested)
            if record.fenced:
                self.standings.add(host, Reason("doubt", record.reason, wall_ns, None, why))
                self.lately_released.pop(host, None)

    def _conclude(self, record: records.Diagnosed, wall_ns: int) -> None:
        standings, queue = self.standings, self.diagnoses.queue
        self.paths.update(dict.fromkeys(record.paths, wall_ns))
        self.echoed.update(record.links_to_ns)
        for host, wanted in self.diagnoses.end(record, wall_ns).wanted.items():
            outcome = record.conclusions[host].outcome
            is_a_path = tuple(sorted((host, wanted.pair))) in record.paths
            if wanted.incident and (outcome == "failed" or is_a_path):
                self.explained.add(wanted.incident)
            if why := record.aside.get(host):
                standings.add(host, Reason("diagnosis", why.reason, wall_ns, why.incident, why))
            elif host in queue or not standings.behind(host, FENCED):
                continue  # something new is against it, or nothing is
            elif outcome == "passed":
                standings.bring_back(host, FENCED, wall_ns)
            else:
                queue[host] = replace(wanted, requested=False, tries=wanted.tries + 1)

    def _begin(self, job: Job) -> None:
        self.known = {host: None for host in job.hosts + job.spares if host not in self.removed}
        own = set(job.hosts)
        self.added = {host: None for host in self.added if host not in own}

    def _set_aside(self, record: records.SetAside, wall_ns: int) -> None:
        for host, why in record.aside.items():
            self.standings.add(host, Reason("record", why.reason, wall_ns, None, why))
        for host, text in record.noted.items():
            self.standings.add(host, Reason("noted", text, wall_ns))
        self.echoed.update(dict.fromkeys(record.echoes, record.echoes_to_ns))
        for host, text in record.observed.items():
            self.standings.add(host, Reason("record", text, wall_ns))


def _wanted(host: str, finding: Finding, incident: int) -> Wanted:
    is_of_two = finding.outcome == "ambiguous" and len(finding.hosts) == 2
    pair = finding.hosts[finding.hosts[0] == host] if is_of_two else ""
    of_a_path = is_of_two and finding.trouble == "cut"
    return Wanted(finding.summary, incident, pair, of_a_path, finding.trouble == "broken")
