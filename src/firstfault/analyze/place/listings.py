"""Which rows of a cluster's own lists and logs are about this job, and about its last start.

kubectl, Slurm's controller and Ray tell of other jobs' hosts too. So the job is first made out from
all the other lines. A row then stays if it is of this job, and goes if it is not. One that cannot
be placed is a lead. Only those that stay can convict, or give their host a rank.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from math import inf
from statistics import median

from msgspec.structs import replace

from firstfault.analyze.place import names
from firstfault.analyze.place.identities import Identities
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.place.lines import BLOCKED, Line
from firstfault.analyze.read import paths
from firstfault.analyze.read.collect import EMPTY, Collected
from firstfault.analyze.read.jobfile import JobFile
from firstfault.analyze.read.logfile import RIDDEN_OUT_STEPS, Note
from firstfault.analyze.read.who import Who

_AGE = re.compile(r"(\d+)([dhms])")
_UNIT_S = {"d": 86_400, "h": 3600, "m": 60, "s": 1}
_SLURM_JOB = re.compile(r"(?:\*\*\* (?:JOB|STEP) |StepId=)(\d+)")
_PART_OF_A_JOB = re.compile(r"(?P<whole>\d+)(?P<sign>[_+])(?P<at>\d+)\((?P<own>\d+)\)")
# What an operator adds to its job's name, and what Kubernetes may add to that.
_REPLICA = re.compile(r"(?:-(?:master|worker|launcher|chief|head|node))?-?\d*$")
_RANDOM_END = re.compile(r"-[a-z\d]{5}$")


def sift(collected: Collected, described: JobFile | None) -> list[Line]:
    """Takes out of the logs the rows that are not shown to be this job's. Returns the leads."""
    listed = [(log, log.notes) for log in collected.logs if any(map(_is_a_row, log.notes))]
    if not listed:
        return []
    for log, notes in listed:
        log.notes = [note for note in notes if not _is_a_row(note)]
    rows = [note for _, notes in listed for note in notes if _is_a_row(note)]
    job, leads = _Job(collected, described, rows), []
    for log, notes in listed:
        log.notes = []
        for note in notes:
            if not _is_a_row(note):
                log.notes.append(note)
                continue
            reading = note.reading
            if job.is_numbered(note):
                note.reading = replace(reading, fields=reading.fields | {"is_of_this_job": 1})
            for host in names.expand(note.who.host) if reading.role != "benign" else ():
                if is_ours := job.has(host, note):
                    log.notes.append(replace(note, who=replace(note.who, host=host)))
                elif is_ours is None and reading.role != "symptom":
                    role, kind, fields = reading.role, reading.kind, reading.fields
                    leads.append(Line(note, log, Who(host), role, kind, fields, note.stamp))
    return [line for line in leads if line.note.steps_after < RIDDEN_OUT_STEPS]


class _Job:
    def __init__(
        self, collected: Collected, described: JobFile | None, rows: Sequence[Note]
    ) -> None:
        identities = Identities(collected, described)
        lines, layout = identities.lines, identities.layout
        self._names = identities.names
        own = [line for line in lines if not line.log.is_a_kernels]
        hosts = {*layout.by_host, *(line.who.host for line in own)}
        self._hosts = {host for host in hosts if host and not host.startswith(UNNAMED)}
        self._addresses = {line.text("address") for line in lines} - {""}
        self._waited = {line.who.host for line in own if line.kind in BLOCKED}
        joined = (x for x in own if x.kind in ("progress", "started") or x.note.is_exit)
        self._took_part = self._waited.union(line.who.host for line in joined)
        self._peers = {line.text("peer") for line in own}
        files = [log.path for log in collected.logs if log.notes and not log.is_a_kernels]
        files += [each.path for each in collected.skipped if each.why == EMPTY]
        parts = (x for path in files for x in path.split("/"))
        self._with_logs = {name for part in parts for name in paths.possible_hosts(part)}
        # If the rows are all that there is, and are of one job, that job is meant.
        stems = {_REPLICA.sub("", row.who.host) for row in rows if row.reading.role != "benign"}
        self._is_unseen = not (own or layout.ranks) and len(stems) == 1
        # Ray lists every worker as it starts them.
        self._is_complete = layout.is_complete or any(x.kind == "placement" for x in lines)
        stops = (line.note.text for line in lines if line.kind == "cancelled")
        self._numbers = {number for text in stops for number in _SLURM_JOB.findall(text)}
        named = [log.named for log in collected.logs if "job" in log.named]
        self._numbers.update(each["job"] for each in named)
        self._tasks = {(each["job"], each["of_array"]) for each in named if "of_array" in each}
        self._stems = {_REPLICA.sub("", host) for host in self._hosts}
        self._goes_by_pods = any(
            row.reading.fields["listing"] == "pod" and self._ran_on(row.who.host) for row in rows
        )
        self._started_s: dict[str, float] = defaultdict(lambda: inf)  # how long ago, by pod
        for row in rows:
            if row.reading.kind == "pod_started" and (age_s := _age_s(row)) is not None:
                self._started_s[row.who.host] = min(self._started_s[row.who.host], age_s)

    def has(self, host: str, row: Note) -> bool | None:
        """Whether a row about this host is of the job's last start. None if nothing shows."""
        fields = row.reading.fields
        age_s = _age_s(row) or 0
        if age_s > self._started_s.get(host, inf) and not self._ran_through(host, age_s):
            return False  # a job's pods keep their names
        if self.is_numbered(row) or self._ran_on(host) or self._is_unseen:
            return True
        if fields["listing"] == "pod":
            return self._has_the_pod(host)
        if fields["listing"] == "address":
            if host in self._addresses or host in self._peers:
                return True
            is_known = self._addresses or any(map(paths.ADDRESS.fullmatch, self._hosts))
            return False if self._is_complete and is_known else None
        return False if self._is_complete or ("job" in fields and self._numbers) else None

    def is_numbered(self, row: Note) -> bool:
        """As this job. An array's last task has the array's number, which all its files bear."""
        job = str(row.reading.fields.get("job", ""))
        if not (part := _PART_OF_A_JOB.fullmatch(job)):
            return job in self._numbers
        if part["sign"] == "+":  # the parts of a heterogeneous job run and end together
            return not self._numbers.isdisjoint((part["whole"], part["own"]))
        if any(array == part["whole"] for array, _ in self._tasks):
            return (part["whole"], part["at"]) in self._tasks
        return part["own"] in self._numbers

    def _ran_through(self, pod: str, age_s: int) -> bool:
        """Whether the other pods began before this one's event. Their own may have expired."""
        others = [s for each, s in self._started_s.items() if each != pod and self._ran_on(each)]
        if others:
            return median(others) > age_s
        return bool(self._waited) and pod not in self._took_part

    def _has_the_pod(self, pod: str) -> bool | None:
        """Its programs may print another name: its node's, or its own with no random end."""
        if pod in self._with_logs:
            return True
        if self._ran_on(_RANDOM_END.sub("", pod)):
            return None  # or it had that place before
        if _REPLICA.sub("", pod) in self._stems:
            return not self._is_complete  # a pod that is gone leaves no log
        return False if self._goes_by_pods else None

    def _ran_on(self, host: str) -> bool:
        return self._names.exactly(host) in self._hosts


def _is_a_row(note: Note) -> bool:
    return "listing" in note.reading.fields and "host" in note.reading.fields


def _age_s(row: Note) -> int | None:
    parts = _AGE.findall(str(row.reading.fields.get("age", "")))
    return sum(int(count) * _UNIT_S[unit] for count, unit in parts) if parts else None
