"""What a launcher, a roll call, NCCL or Megatron's reruns say outright about a node.

These programs watch the whole job, so the host that prints such a line is seldom the one that it is
about. Their word counts where no host has a fault of its own. It shows where the trouble began, and
never that a machine is broken. Where it leaves a choice, it gives leads.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import product

from msgspec.structs import replace

from firstfault.analyze.judge.records import Record
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.place.lines import TIMED_OUT, Line, missing_ranks
from firstfault.analyze.place.stories import Stories, bare
from firstfault.analyze.read.logfile import RIDDEN_OUT_STEPS, Log
from firstfault.analyze.read.who import NOBODY
from firstfault.evidence.logs import stamps

Said = tuple[list[Record], list[Record]]  # faults, and leads


def said(stories: Stories, suspects: Sequence[Line]) -> Said | None:
    """None if nothing was. `suspects` are from `rerun_suspects`."""
    found = _launches(stories) or _reruns(stories, suspects) or _ras(stories)
    found = found or _sizes(stories) or _roll_calls(stories)
    return found or _stopped_alone(stories) or _fewer_adapters(stories)


def rerun_suspects(logs: Iterable[Log]) -> list[Line]:
    """The results that repeated on their own GPU, in any run. A later run checks them."""
    notes = ((log, note) for log in logs for note in (*log.earlier_suspects, *log.notes))
    return [
        Line(note, log, note.who, "software", "result_refuted", note.reading.fields, note.stamp)
        for log, note in notes
        if note.reading.kind == "result_repeated"
    ]


def odd_versions(stories: Stories, faults: Sequence[Record]) -> list[Record]:
    """Every rank reports a mismatch of NCCL's versions. Only a minority's own version is odd."""
    told = {r.host: r for r in faults if r.line.kind == "version_mismatch"}
    banners = {host: x["release"] for host, x in stories.setup.items() if told and "release" in x}
    lines = banners | {host: record.line for host, record in told.items()}
    versions = {host: _version(line) for host, line in lines.items()}
    usual = [x for x, hosts in Counter(versions.values()).items() if 2 * hosts > len(stories.hosts)]
    return [
        _record(host, replace(line, kind="version_mismatch"), line.who.rank)
        for host, line in lines.items()
        if usual and versions[host] not in usual
    ]


def _version(line: Line) -> str:
    """NCCL announces 2.27.3, and reports it as 22703."""
    return line.text("version") or "{}{:0>2}{:0>2}".format(*line.text("release").split("."))


def mismatched(stories: Stories, faults: Sequence[Record]) -> list[Record]:
    """The leads, if too few hosts report a mismatch to show which version is the odd one."""
    told = [record for record in faults if record.line.kind == "version_mismatch"]
    leads = {host: record.line for record in told for host in _ends_of_a_mismatch(stories, record)}
    are_few = 2 * len({record.host for record in told}) <= len(stories.hosts)
    return [_record(host, line) for host, line in leads.items() if are_few]


def _ends_of_a_mismatch(stories: Stories, record: Record) -> list[str]:
    """A report names one rank of each version, by its number in a group that may be the job."""
    layout, line = stories.layout, record.line
    ranks = [line.text(name) for name in ("member", "other_member")]
    hosts = [layout.host(int(x)) for x in ranks if 0 < len(x) < 10 and int(x) < layout.ranks]
    return hosts if len(set(hosts)) == 2 and hosts[0] == record.host else []


def _launches(stories: Stories) -> Said | None:
    """A host that went on to run was launched after all, and one that timed out was not evicted."""
    records: list[Record] = []
    leads: list[Record] = []
    for line in _of_kind(stories, "launch_failed", "ssh_failed", "evicted"):
        host = stories.peer(line) if line.kind == "ssh_failed" else line.who.host
        if not host or stories.layout.leaves_out(host):
            continue
        here = stories.on_host.get(host, ())
        if line.kind == "evicted":
            is_past = any(story.first(TIMED_OUT) for story in here)
        else:
            is_past = stories.has_stepped or any(s.joined or s.steps or s.blocked for s in here)
        is_unsure = "untried" in line.fields or stories.layout.may_leave_out(host)
        if not is_past:
            (leads if is_unsure else records).append(_record(host, line))
    return (records, [] if records else leads) if records or leads else None


def _stopped_alone(stories: Stories) -> Said | None:
    """A few launchers were told to stop before any trouble there, and all the rest lost a peer."""
    orders = stories.orders_to_launchers()
    first = {host: line for host, line in orders.items() if not stories.has_waited(host)}
    rest = stories.hosts - first.keys()
    if stories.was_cancelled or stories.has_timed_out or not 0 < len(first) <= len(rest):
        return None
    if not all(map(stories.has_waited, rest)):
        return None
    return [], [_record(host, line) for host, line in first.items()]


def _sizes(stories: Stories) -> Said | None:
    """Both ends are leads, though the receiver may not name the sender."""
    lines = [x for story in stories.all.values() for x in story.lines if x.kind == "size_mismatch"]
    ends = {
        host or f"{UNNAMED}a sender": line
        for line in lines
        for host in (stories.peer(line), line.who.host)
    }
    return ([], [_record(host, line) for host, line in ends.items()]) if lines else None


def _roll_calls(stories: Stories) -> Said | None:
    """Where every host is missed at some point, they run different code, and none stands out."""
    layout, calls = stories.layout, _of_kind(stories, "roll_call")
    missed = {rank: x for x in calls for rank in missing_ranks(x) if rank < layout.ranks}
    by_host = {layout.host(rank): (x, rank) for rank, x in missed.items()}
    if not missed:
        return None
    if by_host.keys() >= layout.by_host.keys() and len(missed) > 1:
        return [], []
    records = [_record(host, line, rank) for host, (line, rank) in by_host.items()]
    if 2 * len(missed) > layout.ranks:  # they may all wait elsewhere, for the few that came
        came = layout.by_host.keys() - by_host.keys()
        return [], [*(_record(host, calls[0]) for host in sorted(came)), *records]
    is_alone = len(missed) == 1 and not (stories.ran_out or stories.has_waited(records[0].host))
    return (records, []) if is_alone else ([], records)


def _fewer_adapters(stories: Stories) -> Said | None:
    """NCCL goes on with those that it could open, and the first operation may then never end."""
    if stories.has_stepped or not (stories.has_timed_out or _refused_the_adapters(stories)):
        return None
    used = {host: x["adapters"] for host, x in stories.setup.items() if "adapters" in x}
    counts = {host: len(line.text("adapters").split()) for host, line in used.items()}
    most, layout = max(counts.values(), default=0), stories.layout
    leads = {host: used[host] for host, count in counts.items() if count < most}
    for line in stories.starts.lines:
        if line.kind == "no_network" and line.who.host:
            leads[line.who.host] = line
        # Its numbers are those of a group, which is the job at most if the job's first rank leads.
        elif line.kind == "fewer_adapters" and line.who.rank == 0:
            rank = int(line.text("lacking")[:9])
            if rank < layout.ranks and counts.get(layout.host(rank), -1) < most:
                leads.setdefault(layout.host(rank), line)
    records = [_record(host, line) for host, line in leads.items()]
    return ([], records) if 0 < len(leads) < len(stories.hosts) else None


def _refused_the_adapters(stories: Stories) -> bool:
    return any("Detected mixed local" in line.note.text for line in stories.starts.lines)


def _reruns(stories: Stories, suspects: Sequence[Line]) -> Said | None:
    reached = max((story.last_step for story in stories.all.values()), default=0)

    def current(kind: str) -> list[Line]:
        lines = _of_kind(stories, kind)
        return [x for x in lines if reached <= int(x.text("iteration") or 0) + RIDDEN_OUT_STEPS]

    if refuted := {line.text("iteration") for line in current("result_refuted")}:
        wrong = [line for line in suspects if line.text("iteration") in refuted]
        hosts = {stories.named(x.text("host")) or x.text("host"): x for x in wrong}
        records = [_record(host, line) for host, line in hosts.items()]
        return (records, []) if len(records) == 1 and not _has_stages(stories) else ([], records)
    if current("result_confirmed"):
        return [], []
    changed = current("result_changed")
    if not (lines := changed or current("result_repeated")):
        return None
    # Activations carry one GPU's error to whichever rank of its replica checks the result.
    found = {host: x for x in lines for host in _hosts_of_its_replica(stories, x)}
    found |= {line.who.host: line for line in lines}
    records = [_record(h, x, x.who.rank if h == x.who.host else None) for h, x in found.items()]
    if changed and len(records) == 1 and not (stories.has_timed_out or _has_stages(stories)):
        return records, []
    return [], records if len(records) == 1 or len(records) < len(stories.hosts) else []


def replica_may_span_hosts(stories: Stories, line: Line) -> bool:
    """Of the rank that printed this line."""
    hosts = _hosts_of_its_replica(stories, line)
    is_placed = bool(hosts) and "pp" in stories.layout.axes
    return len(hosts) > 1 or (_has_stages(stories) and not is_placed)


def _has_stages(stories: Stories) -> bool:
    return stories.stages > 1 or stories.layout.axes.get("pp", (1, 1))[1] > 1


def _hosts_of_its_replica(stories: Stories, line: Line) -> Collection[str]:
    layout, rank = stories.layout, line.who.rank
    if rank is None or rank >= layout.ranks:
        return ()
    axes = (axis for axis in layout.axes if axis != "dp")
    offsets = ([each - rank for each in layout.group(rank, axis)] for axis in axes)
    return dict.fromkeys(layout.host(rank + sum(each)) for each in product(*offsets))


def _ras(stories: Stories) -> Said | None:
    """A report may be from any time. After the first exits, it lists the victims too."""
    missing, behind = (_named_by_ras(stories, kind) for kind in ("ras_missing", "ras_behind"))
    unheard = [r for r in missing if not stories.has_waited(r.host)]
    if unheard and (sides := _sides_of_a_cut(stories)) is not None:
        return ([], sides) if sides else None
    if len(unheard) == 1 and not (stories.ran_out or _may_have_left(stories, unheard[0])):
        return unheard, []
    # The counts of a job that is running differ too.
    leads = unheard or behind
    return ([], leads) if 0 < len(leads) < max(2, len(stories.hosts)) else None


def _sides_of_a_cut(stories: Stories) -> list[Record] | None:
    """A host that is cut off misses all the others. None unless a report misses half the hosts.

    The leads are then the hosts that did answer, and the rest too if they are no more.
    """
    reports: dict[tuple[str, str], dict[str, Line]] = defaultdict(dict)
    processes: Counter[object] = Counter()
    for line in _of_kind(stories, "ras_missing"):
        report, host = (line.log.path, line.who.host), stories.peer(line) or bare(line.text("peer"))
        processes[report, host] += line.note.repeats
        if processes[report, host] >= len(stories.layout.ranks_on(host)):  # none there answered
            reports[report][host] = line
    for missed in reports.values():
        if 2 * len(missed) >= len(stories.hosts) > 1:
            if not stories.hosts.issuperset(missed):
                return []  # nothing shows which hosts answered
            answered, line = stories.hosts - missed.keys(), next(iter(missed.values()))
            hosts = answered if len(answered) < len(missed) else stories.hosts
            return [_record(host, missed.get(host, line)) for host in sorted(hosts)]
    return None


def _may_have_left(stories: Stories, record: Record) -> bool:
    """RAS also misses a process that gave up a wait, or that the job has since stepped with."""
    at = record.line.stamp or record.line.log.began
    is_old = stories.clocks.before_last_step_s("", at) > stamps.CLOCK_SLACK_S
    killed = any(story.own_error for story in stories.on_host.get(record.host, ()))
    return is_old or killed or stories.may_have_given_up(record.host) is not None


def _named_by_ras(stories: Stories, kind: str) -> list[Record]:
    """An address that no log ties to a host stands for that host."""
    lines = _of_kind(stories, kind)
    named = {stories.peer(line) or bare(line.text("peer")): line for line in lines}
    return [_record(host, line) for host, line in named.items() if not stories.is_shared(host)]


def _of_kind(stories: Stories, *kinds: str) -> list[Line]:
    return [line for line in stories.statements if line.kind in kinds]


def _record(host: str, line: Line, rank: int | None = None) -> Record:
    """It has a signature of its own, since the rules would take two alike for the job's error."""
    line = replace(line, role="software", who=NOBODY)
    return Record(host, line, "firm", rank, shared=f"{line.kind} on {host}")
