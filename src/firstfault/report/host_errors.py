"""Why a host logged errors: how many in each recent incident, whose fault, and by what path."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from firstfault.attribution.verdict import Verdict
from firstfault.evidence.events import ERROR_ROLES, SYMPTOM_ROLES, Event
from firstfault.job import hostlist
from firstfault.report import spans, words
from firstfault.report.history import Course, History
from firstfault.report.models import Logged
from firstfault.store.reader import EvidenceReader, Query

EPOCHS_SEARCHED = 3  # each may hold a storm, whose batches' headers are all read


def epochs(history: History, incident: int | None) -> dict[int, list[int]]:
    """Incidents by the epoch that their storms are stamped with: that of one, or the latest few."""
    numbers: dict[int, list[int]] = {}
    wanted = history.courses[incident - 1].arose_in if incident else None
    for number in range(len(history.courses), 0, -1):
        epoch = history.courses.peek(number - 1).arose_in
        if epoch not in numbers and len(numbers) == (1 if incident else EPOCHS_SEARCHED):
            break
        if wanted in (None, epoch):
            numbers.setdefault(epoch, []).insert(0, number)
    return numbers


def logged(
    history: History, reader: EvidenceReader, host: str, incident: int | None
) -> Iterator[Logged]:
    """Newest first, and in each epoch last what nothing explains. It reads the disk."""
    searched = epochs(history, incident)
    if not incident and history.state.view.epoch not in searched:
        yield from _outside_any_incident(history, reader, host)
    for epoch, numbers in searched.items():
        courses = {number: history.courses.peek(number - 1) for number in numbers}
        placed = {n: c for n, c in courses.items() if c.replicas_on([host])}
        rooted = {n for n in numbers if host in history.briefs.peek(n - 1).hosts}
        aside = history.state.aside.get(host)
        was_set_aside = aside and aside.incident and aside.incident < numbers[0]
        kinds: dict[tuple[int, ...], Counter[str]] = defaultdict(Counter)  # by what explains them
        samples: dict[tuple[int, ...], Event] = {}
        for event in spans.stored(reader, Query(hosts=(host,), roles=ERROR_ROLES, epoch=epoch)):
            during = tuple(n for n in numbers if n in rooted and courses[n].spans(event))
            during = during or tuple(n for n, course in placed.items() if course.spans(event))
            if not during and event.fault and was_set_aside:
                continue  # each new agent tells of its host's fatal record again
            kinds[during][f"{event.role}/{event.kind}"] += 1
            first = samples.setdefault(during, event)
            # A root's own record says more than the symptom that came first.
            if rooted and first.role in SYMPTOM_ROLES and event.role not in SYMPTOM_ROLES:
                samples[during] = event
        for during in sorted(kinds, reverse=True):
            counts, sample = dict(kinds[during]), samples[during].text
            if not during:
                errors = words.count(sum(counts.values()), "error")
                because = f"It logged {errors} in the same epoch that no verdict explains."
                yield Logged(
                    (incident,) if incident else (*numbers,), counts, (), because, (), sample
                )
            elif incident in (None, *during):
                yield _explained(history, host, during, counts, sample)


def _outside_any_incident(history: History, reader: EvidenceReader, host: str) -> Iterator[Logged]:
    kinds, sample = Counter[str](), ""
    query = Query(hosts=(host,), roles=ERROR_ROLES, epoch=history.state.view.epoch)
    for event in spans.stored(reader, query):
        if not (event.fault and host in history.state.aside):  # each new agent tells of it again
            kinds[f"{event.role}/{event.kind}"] += 1
            sample = sample or event.text
    if kinds:
        errors = words.count(kinds.total(), "error")
        because = f"It logged {errors} in the current epoch, which has had no incident."
        yield Logged((), dict(kinds), (), because, (), sample)


def _explained(
    history: History, host: str, numbers: tuple[int, ...], kinds: dict[str, int], sample: str
) -> Logged:
    verdicts = [history.state.incidents.peek(number - 1).verdict for number in numbers]
    course = history.courses.peek(numbers[-1] - 1)
    roots = tuple(dict.fromkeys(root for verdict in verdicts for root in verdict.hosts))
    if host not in roots:  # an idle one may be named beside the host that stopped it
        parked = set(course.view.parked)
        roots = tuple(root for root in roots if course.replicas_on([root]) - parked)
    own = sum(n for kind, n in kinds.items() if kind.partition("/")[0] not in SYMPTOM_ROLES)
    path = _path(host, verdicts[-1], course)
    troubles = {finding.trouble for verdict in verdicts for finding in verdict.findings}
    broken = {host for number in numbers for host in history.courses.peek(number - 1).broken}
    what = "the fault on" if broken.issuperset(roots) else "the trouble on"
    what = "swapping out" if troubles <= {"slow", "flaky", "wrong"} else what
    because = _because(host, roots, what, sum(kinds.values()) - own, own)
    return Logged(numbers, kinds, roots, because, path, sample)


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
