"""The hosts' part of the fold over the ledger: which are known, and where each stands.

It knows nothing of replicas or plans. Whoever folds the job tells it which hosts hold places.

The queue for diagnoses is worked out anew after each record. A fenced host is owed one by the very
reason that fences it, so no order of records can leave it fenced with no test to come.
"""

from collections.abc import Collection, Container, Iterable, Iterator

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Verdict, claim_of
from firstfault.evidence.events import Event
from firstfault.incident import Incident
from firstfault.job.diagnosis import TestResult
from firstfault.job.spec import Job
from firstfault.pool.diagnoses import Diagnoses, Diagnosis, Wanted
from firstfault.pool.greetings import Greetings
from firstfault.pool.lifecycle import HostState
from firstfault.pool.outages import OUTAGES, Outages
from firstfault.pool.standing import FENCED, Reason, Standings, is_fenced
from firstfault.pool.trial import prefix_of
from firstfault.records import Aside, Closing, Entry, Record


class Hosts:
    def __init__(self) -> None:
        self.known: dict[str, None] = {}  # the job's hosts and spares, in order of arrival
        self.added: dict[str, None] = {}  # by an operator, so that they outlast a job's file
        self.removed_by: dict[str, str] = {}  # the hosts that were taken out of the pool
        self.standings = Standings()
        self.released: dict[str, int] = {}  # host -> the slot of an operator's latest release
        self.lately_released: dict[str, int] = {}  # the latest's stamp, unless it was missed
        self.unrecorded: set[str] = set()  # of which it knew no fatal record
        self.echoed: dict[str, int] = {}  # host -> the stamp up to which link errors are explained
        self.diagnoses = Diagnoses()
        self.paths: dict[tuple[str, str], int] = {}  # that are dead, and when that was found
        self.outages = Outages()
        self.greetings = Greetings()
        self.halted: dict[str, set[int]] = {}  # holder -> the incidents that wait for its tests
        self.reposted: dict[str, int] = {}  # host -> when a line that was posted again fenced it
        self.answered: set[str] = set()  # the events for which a diagnosis has been queued
        self._wishes: dict[str, Wanted] = {}  # for the tests that no reason makes a host wait for
        self._echoes_to_ns: dict[str, int] = {}  # the part of `echoed` that dead GPUs explain
        self._links_passed: dict[str, int] = {}  # host -> the entry in which they last did
        self._index = 0  # of the entry that is being applied

    @property
    def removed(self) -> frozenset[str]:
        """They cannot offer themselves."""
        return frozenset(self.removed_by)

    def state_of(self, host: str, *, has_place: bool, has_trained: bool) -> HostState:
        standings = self.standings
        why = standings.aside.get(host)
        if self.diagnoses.is_testing(host) and (is_fenced(why) or not has_place):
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
        if record.snapshot:
            is_old = record.wall_ns <= self.echoed.get(host, -1)
        else:  # it was posted, so its stamp is not by the host's clock
            is_old = record.wall_ns <= self._echoes_to_ns.get(host, -1)
            is_old |= record.slot <= self._links_passed.get(host, -1)
        is_dealt_with = record.is_link_record and (is_old or self._awaits_a_test_of_its_links(host))
        return is_dealt_with or record.slot < self.released.get(host, 0)

    def unrecorded_failure(
        self, host: str, told: Iterable[TestResult], ledger: int
    ) -> Diagnosis | None:
        """The diagnosis that its agent says it has failed, if the ledger has yet to say so."""
        last = self.diagnoses.testing(host) or self.diagnoses.latest.get(host)
        if last is None or not any(
            each.convicts and each.test.id.startswith(prefix_of(last, ledger)) for each in told
        ):
            return None
        if last.end is None:
            return last
        is_open = last.end.conclusions[host].outcome == "inconclusive"
        return last if is_open and self.released.get(host, 0) <= last.slot else None

    def apply(self, record: Record, entry: Entry, slot: int) -> None:
        """`record` is the entry's, brought up to date, and `slot` counts it too."""
        standings, wall_ns, self._index = self.standings, entry.wall_ns, slot - 1
        match record:
            case records.Begin():
                self._begin(record.job)
            case records.AddSpares():
                self.known.update(dict.fromkeys(record.hosts))
                self.added.update(dict.fromkeys(record.hosts if entry.request_id else ()))
                for host in record.hosts:
                    self.removed_by.pop(host, None)
            case records.RemoveSpares():
                for host in record.hosts:
                    self.known.pop(host, None)
                    self.added.pop(host, None)
                self.removed_by |= dict.fromkeys(record.hosts, entry.actor)
                self._forget_wishes(record.hosts)
            case records.SitOut():
                self.outages.sit_out(record.hosts, wall_ns)
            case records.Evict():
                why = Aside("evicted", record.reason)
                for host in record.hosts:
                    standings.add(host, Reason("eviction", record.reason, wall_ns, None, why))
            case records.SetAside():
                self._set_aside(record, wall_ns)
            case records.Return():
                for host in record.hosts:
                    for each in standings.behind(host, ["absent"]):
                        self._wishes.setdefault(host, Wanted(each.text, each.incident, slot=slot))
                    self._bring_back(host, ["absent"], wall_ns)
            case records.QueueDiagnosis():
                self._queue(record, wall_ns, requested=bool(entry.request_id))
            case records.Diagnose():
                self.diagnoses.begin(record, slot - 1)
                self._forget_wishes(record.hosts)
            case records.Exchanged():
                self.diagnoses.end_exchanges(record)
            case records.Diagnosed():
                self._conclude(record, wall_ns)
            case records.Release(incident=int(number)):
                standings.withdraw(record.hosts, number)
            case records.Release(eviction=reason) if reason:
                standings.lift(record.hosts, reason)
            case records.Release():
                standings.release(record.hosts)
                self._forget_wishes(record.hosts)
                self.outages.end(record.hosts)
                self.reposted = {h: at for h, at in self.reposted.items() if h not in record.hosts}
                self.paths = {p: at for p, at in self.paths.items() if not {*p} & {*record.hosts}}
                if not record.automatic:
                    self.released.update(dict.fromkeys(record.hosts, slot))
                    self.unrecorded = self.unrecorded.difference(record.hosts) | {
                        *record.unrecorded
                    }
                    self.lately_released.update(dict.fromkeys(record.hosts, wall_ns))

    def name(self, ruling: records.Ruling, incident: int, wall_ns: int) -> None:
        """A verdict may show that another host's outage was not that host's own."""
        if away := [h for f in ruling.verdict.findings if f.trouble in OUTAGES for h in f.hosts]:
            for host, outage in self.outages.name(dict.fromkeys(away), incident, wall_ns).items():
                self.standings.excuse(host, outage.incidents)
        self.outages.share(set(away).intersection(ruling.accompanied))

    def close(
        self, closing: Closing, verdict: Verdict, holders: Container[str], wall_ns: int
    ) -> None:
        """A struck host that has lost its place is tested as a spare."""
        self.standings.close(closing, verdict, wall_ns, self._index)
        self.outages.end(verdict.hosts if closing.how == "resumed" else ())
        for host in closing.struck:
            if host not in holders and host not in self.standings.aside:
                why = self.standings.strikes[host][-1].text
                self._wishes.setdefault(host, Wanted(why, closing.incident, slot=self._index))

    def keep_faults(self, incident: Incident, wall_ns: int) -> None:
        """Its job has ended, and no record has acted on it. A fatal record still bars its host."""
        for finding in incident.verdict.findings:
            is_a_record = (finding.trouble, claim_of(finding)) == ("broken", "fault")
            for host in finding.hosts if is_a_record else ():
                is_released = self.released.get(host, 0) > incident.slot
                if not (is_released or self.standings.has(host, "record")):
                    self.standings.add(host, Reason("record", finding.summary, wall_ns))

    def suspect(self, record: records.Suspect, verdict: Verdict, wall_ns: int) -> None:
        closing = Closing(record.incident, "confirmed", "", record.aside)
        self.standings.close(closing, verdict, wall_ns, self._index)
        for host in (*record.aside, *record.doubted):
            self.halted.setdefault(host, set()).add(record.incident)

    def place(self, holders: Collection[str]) -> None:
        """These are to start ranks now. An operator who asked for a test is not kept waiting."""
        self._forget_wishes([h for h, w in self._wishes.items() if w.requested and h in holders])

    def settle(self, holders: Container[str], oldest_ns: int) -> None:
        """After each record."""
        self.standings.age(oldest_ns)
        self.paths = {path: at_ns for path, at_ns in self.paths.items() if at_ns >= oldest_ns}
        self.reposted = {host: at_ns for host, at_ns in self.reposted.items() if at_ns >= oldest_ns}
        owed = dict(self._owed())
        for host, wish in self._wishes.items():
            if wish.requested:
                owed[host] = replace(owed.get(host, wish), requested=True, tries=0)
            elif self._is_in_service(host) and not (wish.incident and host in holders):
                owed[host] = wish
        self.diagnoses.queue = dict(sorted(owed.items(), key=lambda each: each[1].slot))

    def _is_in_service(self, host: str) -> bool:
        is_out = host in self.standings.aside or host in self.standings.noted
        return host in self.known and not is_out

    def _owed(self) -> Iterator[tuple[str, Wanted]]:
        """To each host that a pass would bring back, unless it is having that diagnosis now."""
        for host, why in self.standings.aside.items():
            if not is_fenced(why) or host in self.removed_by or self.standings.has(host, "record"):
                continue
            wanted = self._fences(host)[-1]
            if (under_way := self.diagnoses.testing(host)) and under_way.slot > wanted.slot:
                continue
            last = self.diagnoses.latest.get(host)
            tries = last.wanted[host].tries + 1 if last and last.slot > wanted.slot else 0
            of_a_link = self._awaits_a_test_of_its_links(host)
            yield host, replace(wanted, tries=tries, of_a_link=of_a_link)

    def _fences(self, host: str) -> list[Wanted]:
        return [each.wanted for each in self.standings.reasons.get(host, ()) if each.wanted]

    def _awaits_a_test_of_its_links(self, host: str) -> bool:
        return any(each.of_a_link for each in self._fences(host))

    def _forget_wishes(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            self._wishes.pop(host, None)

    def _queue(self, record: records.QueueDiagnosis, wall_ns: int, requested: bool) -> None:
        wanted = Wanted(record.reason, slot=self._index)
        why = Aside("suspect", record.reason, returns=True)
        self.answered.update(record.events)
        for host in record.hosts:
            if record.fenced:
                doubt = Reason("doubt", record.reason, wall_ns, None, why, wanted=wanted)
                self.standings.add(host, doubt)
                self.lately_released.pop(host, None)
                self.reposted.update({host: wall_ns} if requested else {})
            elif requested or host not in self._wishes:
                self._wishes[host] = replace(wanted, requested=requested)

    def _conclude(self, record: records.Diagnosed, wall_ns: int) -> None:
        self.paths.update(dict.fromkeys(record.paths, wall_ns))
        self.echoed.update(record.links_to_ns)
        self._links_passed.update(dict.fromkeys(record.links_to_ns, self._index))
        for host, found in record.conclusions.items():
            diagnosis, fences = self.diagnoses.conclude(host, record, wall_ns), self._fences(host)
            if why := record.aside.get(host):
                failure = Reason("diagnosis", why.reason, wall_ns, why.incident, why)
                self.standings.add(host, failure)
            elif found.fences and self._is_in_service(host):
                self._queue(records.QueueDiagnosis((host,), found.reason, True), wall_ns, False)
            elif found.outcome == "passed" and fences and fences[-1].slot < diagnosis.slot:
                self._bring_back(host, FENCED, wall_ns)

    def _bring_back(self, host: str, standings: Collection[str], wall_ns: int) -> None:
        self.standings.bring_back(host, standings, wall_ns)
        self.outages.end([host])

    def _begin(self, job: Job) -> None:
        self.known = {host: None for host in job.hosts + job.spares if host not in self.removed_by}
        own, self.halted = set(job.hosts), {}
        self.outages.end(self.outages.latest)
        self.added = {host: None for host in self.added if host not in own}

    def _set_aside(self, record: records.SetAside, wall_ns: int) -> None:
        for host, why in record.aside.items():
            self.standings.add(host, Reason("record", why.reason, wall_ns, why.incident, why))
        for host, text in record.noted.items():
            self.standings.add(host, Reason("noted", text, wall_ns))
        for stamps in (self.echoed, self._echoes_to_ns):
            stamps.update(dict.fromkeys(record.echoes, record.echoes_to_ns))
        for host, text in record.observed.items():
            self.standings.add(host, Reason("record", text, wall_ns))
