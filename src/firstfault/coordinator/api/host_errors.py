"""Why a host logged errors: how many in each recent incident, whose fault, and by what path."""

from collections.abc import Iterator

from firstfault.attribution.verdict import Verdict
from firstfault.coordinator.api import words
from firstfault.coordinator.api.history import Course, History
from firstfault.coordinator.api.models import Logged
from firstfault.evidence.events import ERROR_ROLES, SYMPTOM_ROLES
from firstfault.job import hostlist
from firstfault.store.reader import EvidenceReader, Query

EPOCHS_SEARCHED = 3  # each may hold a storm, whose batches' headers are all read
OWN_ROLES = tuple(role for role in ERROR_ROLES if role not in SYMPTOM_ROLES)


def epochs(history: History, incident: int | None) -> dict[int, list[int]]:
    """Incidents by the epoch that their storms are stamped with: one, or the latest few."""
    if incident:
        return {history.courses[incident - 1].arose_in: [incident]}
    numbers: dict[int, list[int]] = {}
    for number in range(len(history.courses), 0, -1):
        epoch = history.courses[number - 1].arose_in
        if epoch not in numbers and len(numbers) == EPOCHS_SEARCHED:
            break
        numbers.setdefault(epoch, []).append(number)
    return numbers


def logged(
    history: History, reader: EvidenceReader, host: str, numbers: dict[int, list[int]]
) -> Iterator[Logged]:
    """Newest first. It reads the disk."""
    for epoch, incidents in numbers.items():
        by_host, first = reader.tally(Query(hosts=(host,), roles=ERROR_ROLES, epoch=epoch))
        if first is None:
            continue
        kinds = dict(by_host[host])
        verdicts = [history.state.incidents[number - 1].verdict for number in incidents]
        roots = tuple(dict.fromkeys(root for verdict in verdicts for root in verdict.hosts))
        own = sum(n for kind, n in kinds.items() if kind.partition("/")[0] not in SYMPTOM_ROLES)
        if own and host in roots:  # its own record says more than the symptom that came first
            first = reader.tally(Query(hosts=(host,), roles=OWN_ROLES, epoch=epoch))[1] or first
        path = _path(host, verdicts[0], history.courses[incidents[0] - 1])
        troubles = {finding.trouble for verdict in verdicts for finding in verdict.findings}
        what = "swapping out" if troubles <= {"slow", "flaky"} else "the fault on"
        because = _because(host, roots, what, sum(kinds.values()) - own, own)
        yield Logged(tuple(reversed(incidents)), kinds, roots, because, path, first.text)


def _because(host: str, roots: tuple[str, ...], what: str, symptoms: int, own: int) -> str:
    if host in roots:
        return f"It logged {words.count(symptoms + own, 'error')}, and the verdict names it."
    cause = f"{what} {hostlist.brief(roots)}" if roots else "trouble in the whole job"
    parts = [f"{words.count(symptoms, 'error')} that came of {cause}"] if symptoms else []
    if own:
        parts.append(f"{words.count(own, 'error')} of its own, for which it is not blamed")
    return f"It logged {', and '.join(parts)}."


def _path(host: str, verdict: Verdict, course: Course) -> tuple[str, ...]:
    """The chain's own links if the host is on it; otherwise what the job's groups imply."""
    if host in verdict.hosts or not verdict.hosts:
        return ()
    waits = {link.host: link for f in verdict.findings for link in f.chain if link.kind == "waits"}
    path, at = [], host
    while link := waits.pop(at, None):
        path.append(link.text)
        at = link.on_host or ""
    own, broken = course.replicas_on([host]), course.replicas_on(verdict.hosts)
    if path or not (own and broken):
        return tuple(path)
    roots = hostlist.brief(verdict.hosts)
    if own & broken:
        return (f"It ran {words.replicas(sorted(own & broken))}, as {roots} did",)
    return (
        f"It ran {words.replicas(sorted(own))}, which averages gradients with "
        f"{words.replicas(sorted(broken))}, where {roots} was",
    )
