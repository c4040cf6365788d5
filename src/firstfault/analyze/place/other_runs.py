"""Leaves out the files that another run of the job left in the same folder."""

import re
import statistics
from collections import defaultdict
from collections.abc import Callable
from itertools import takewhile
from math import inf

from firstfault.analyze.place.names import Names
from firstfault.analyze.read import paths
from firstfault.analyze.read.collect import Collected, Skipped
from firstfault.analyze.read.dumps import Dump
from firstfault.analyze.read.logfile import Log
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, ZONES_APART_S, Stamp

# PyTorch's default time-out. The ranks of one run all block much sooner after the first does.
RUNS_APART_S = 600

_LAUNCH = re.compile(r"_[a-z\d_]{8}/attempt_\d")
_JOB_MARK = re.compile(
    r"^(?P<folder>.*/|)job-(?P<ledger>[\da-f]+)-g(?P<generation>\d{1,9})\.began$"
)
_PREVIOUS = re.compile(r"(?<![a-z])prev(?:ious)?(?![a-z])")
_DIGITS = re.compile(r"\d+")
_OF_A_START = ("launched", "started", "progress", "launcher_summary")
_EARLIER = "it is of an earlier run"
_UNDATED = "several jobs' folders lie together, and no date shows whether it is the last's"


def keep_one_run(collected: Collected) -> None:
    _keep_latest_job(collected)
    _keep_latest_launches(collected)
    _keep_one_attempt(collected)
    _keep_generations_of_one_job(collected)
    _keep_latest_generations(collected)
    _keep_latest_containers(collected)
    _keep_logs_of_one_time(collected)
    _keep_dumps_of_one_time(collected)


def _keep_latest_launches(collected: Collected) -> None:
    """torchrun makes a folder for each node of each job, so a --log-dir may hold several jobs'.

    Nodes may share one. Only a rank that speaks in two folders shows two jobs, and dates the last.
    """
    folders: dict[str, list[Log]] = defaultdict(list)
    for log in filter(lambda log: _LAUNCH.search(log.path), collected.logs):
        folders[_node(log.path)].append(log)
    latest = {
        name: max(int(x.named.get("attempt", 0)) for x in logs) for name, logs in folders.items()
    }
    homes: dict[int, set[str]] = defaultdict(set)  # by rank
    stamps: dict[str, list[Stamp]] = defaultdict(list)
    for name, logs in folders.items():
        for log in (x for x in logs if int(x.named.get("attempt", 0)) == latest[name]):
            stamps[name] += filter(None, (log.began, log.ended))
            for rank in {note.who.rank for note in log.notes if not note.is_exit}:
                if rank is not None:
                    homes[rank].add(name)
    if not (twice := [sorted(names) for names in homes.values() if len(names) > 1]):
        return
    origin = next((each[0] for each in stamps.values() if each), Stamp(0.0))
    times = {name: sorted(x.since(origin) for x in each) for name, each in stamps.items() if each}
    runs = (sorted(times[name] for name in names if name in times) for names in twice)
    pairs = [(each[-1], each[-2]) for each in runs if len(each) > 1 and each[-2][-1] < each[-1][0]]
    if not pairs and all(name in times for names in twice for name in names):
        return  # they are copies
    last_homes = {max(x, key=lambda name: times.get(name, [-inf])) for x in homes.values()}
    for name, logs in folders.items():
        if name not in times or not pairs:
            why, unread = _UNDATED, True
        elif _is_of_the_earlier(times[name], *max(pairs), name in last_homes):
            why, unread = _EARLIER, False
        else:
            continue
        collected.skipped += (Skipped(log.path, why, unread) for log in logs)
        gone = {log.path for log in logs}
        collected.logs = [log for log in collected.logs if log.path not in gone]


def _is_of_the_earlier(
    own_s: list[float], later_s: list[float], earlier_s: list[float], is_a_ranks_last: bool
) -> bool:
    """Each is a folder's times. The nodes of one job start together, but a clock may be slow."""
    early_s = later_s[0] - own_s[-1]
    is_nearer = own_s[0] - earlier_s[-1] < later_s[0] - own_s[0]
    return (early_s > CLOCK_SLACK_S and not is_a_ranks_last) or (early_s > 0 and is_nearer)


def _keep_one_attempt(collected: Collected) -> None:
    """The last of torchrun's attempts that trained. Later ones only failed to start.

    A node counts only the restarts for which it saw a rank fail, and writes over its folder at the
    others. So unless all nodes have counted alike, only their last attempts are of one start.
    """
    latest: dict[str, int] = defaultdict(int)  # by the folder that holds a node's attempts
    for path in [log.path for log in collected.logs] + [x.path for x in collected.skipped]:
        if attempt := paths.fields(path).get("attempt"):
            latest[_node(path)] = max(latest[_node(path)], int(attempt))
    logs = [log for log in collected.logs if "attempt" in log.named]
    trained = [log for log in logs if any(x.reading.kind == "progress" for x in log.notes)]
    if trained and len({latest[_node(log.path)] for log in logs}) == 1:
        kept = max(int(log.named["attempt"]) for log in trained)
        _keep(collected, "attempt", lambda log: kept)
    else:
        _keep(collected, "attempt", lambda log: latest[_node(log.path)])


def _node(path: str) -> str:
    return path.rpartition("attempt_")[0]


def _keep_latest_job(collected: Collected) -> None:
    latest = max((int(log.named.get("job", 0)) for log in collected.logs), default=0)
    _keep(collected, "job", lambda log: latest)
    tasks = [log for log in collected.logs if "of_array" in log.named]
    if _are_runs(tasks):
        last = max(int(log.named["of_array"]) for log in tasks)
        _keep(collected, "of_array", lambda log: last)


def _are_runs(tasks: list[Log]) -> bool:
    """Whether slurm-N_K are an array's runs. One run's nodes also pass a rank on, at a restart."""
    if any(map(_holds_its_world, tasks)):
        return True
    homes: dict[int, set[str]] = defaultdict(set)  # by rank
    for log in tasks:
        for rank in {note.who.rank for note in log.notes}:
            if rank is not None:
                homes[rank].add(log.named["of_array"])
    if all(len(names) < 2 for names in homes.values()):
        return False
    restarted = [log for log in tasks if log.earlier_runs_end or _went_on(log)][:1]
    ran_beside = (_overlap(log, x) for x in restarted for log in tasks if log is not x)
    has_hosts = any(len({note.who.host for note in log.notes} - {""}) > 1 for log in tasks)
    return has_hosts or not any(ran_beside)


def _holds_its_world(log: Log) -> bool:
    """Whether every member of each group joined in it, in one start, and it has no other rank."""
    members: dict[int, set[object]] = defaultdict(set)  # by the group's size
    one_start = takewhile(lambda note: note.reading.role == "benign", log.notes)
    for fields in (note.reading.fields for note in one_start):
        if isinstance(size := fields.get("group_size"), int):
            members[size].add(fields.get("group_rank"))
    highest = max((note.who.rank or 0 for note in log.notes), default=0)
    are_whole = all(len(joined) == size for size, joined in members.items())
    return are_whole and max(members, default=0) > max(highest, 1)


def _went_on(log: Log) -> bool:
    """After a restart. Steps also follow an error that was caught."""
    failed = min((x.last for x in log.notes if x.reading.role != "benign"), default=inf)
    ends = (x.last for x in log.notes if x.is_exit or x.reading.role in ("symptom", "link"))
    ended = min(ends, default=inf)
    after = {"launched": failed, "started": failed, "progress": ended}
    return any(note.last > after.get(note.reading.kind, inf) for note in log.notes)


def _overlap(one: Log, other: Log) -> bool:
    if not (one.began and one.ended and other.began and other.ended):
        return False
    return min(one.ended.since(other.began), other.ended.since(one.began)) > CLOCK_SLACK_S


def _keep_generations_of_one_job(collected: Collected) -> None:
    """Each agent marks where its latest job began. A ledger's id is the time at which it did."""
    marks = filter(None, (_JOB_MARK.search(each.path) for each in collected.skipped))
    begun = {mark["folder"]: (int(mark["ledger"], 16), int(mark["generation"])) for mark in marks}
    ledger, first = max(begun.values(), default=(0, 0))
    earlier = {
        log.path
        for log in collected.logs
        if "generation" in log.named
        if int(log.named["generation"]) < first
        or begun.get(log.path.rpartition("rank-")[0], (ledger, first))[0] < ledger
    }
    _leave_out(collected, earlier)


def _keep_latest_generations(collected: Collected) -> None:
    """A replica restarts by itself, so each rank has a latest generation of its own.

    But a rank that a later job lacks has one too, where no mark was collected. It got no
    further than the logs of that generation which were replaced, and not to where the newest did.
    """
    logs = [(x, int(x.named["generation"])) for x in collected.logs if "generation" in x.named]
    latest: dict[str | None, int] = defaultdict(int)
    for log, generation in logs:
        latest[log.named.get("rank")] = max(latest[log.named.get("rank")], generation)
    newest = max(latest.values(), default=0)
    last_step = max((_step(log) for log, generation in logs if generation == newest), default=0)
    ended_at: dict[int, int] = defaultdict(int)  # the step, by generation
    for log, generation in logs:
        if generation < latest[log.named.get("rank")]:
            ended_at[generation] = max(ended_at[generation], _step(log))
    _keep(collected, "generation", lambda log: latest[log.named.get("rank")])
    left_over = {
        log.path
        for log, generation in logs
        if generation == latest[log.named.get("rank")] < newest
        if 0 < _step(log) <= ended_at[generation] + 1 and abs(_step(log) - last_step) > 1
    }
    _leave_out(collected, left_over if last_step else set())
    is_marked = any(_JOB_MARK.search(each.path) for each in collected.skipped)
    highest = max((log.who.rank or 0 for log, each in logs if each == newest), default=0)
    for log, generation in logs if not is_marked else ():
        log.may_be_earlier = (
            generation < newest and (log.who.rank or 0) > highest and not _step(log)
        )


def _step(log: Log) -> int:
    steps = (x.reading.fields.get("step") for x in log.notes if x.reading.kind == "progress")
    return max((step for step in steps if isinstance(step, int)), default=0)


def _keep(collected: Collected, name: str, wanted: Callable[[Log], int]) -> None:
    """Leaves out the logs whose paths give another value for `name`."""
    logs, collected.logs = collected.logs, []
    for log in logs:
        if name not in log.named or int(log.named[name]) == wanted(log):
            collected.logs.append(log)
        else:
            collected.skipped.append(Skipped(log.path, f"{name} {wanted(log)} is read"))


def _keep_latest_containers(collected: Collected) -> None:
    """Leaves out a host's log if it has one of a later launch, and the job has trained since.

    Both are by one clock, so any gap will do. A host that was restarted after the last step keeps
    both, since the earlier one tells why.
    """
    whole = [log for log in collected.logs if _has(log, "launched", "launcher_summary", "started")]
    if not whole:
        return
    names, by_host = Names(collected), defaultdict(list)
    for log in collected.logs:
        if (host := names.of_file(log.path)) and not log.is_a_kernels:
            by_host[host, log.who].append(log)
    pairs = [
        (old, new)
        for old in whole
        for new in by_host.get((names.of_file(old.path), old.who), ())
        if _is_replaced(old, new, names.of_file(old.path))
    ]
    trained = [(old, new) for old, new in pairs if _has(new, "progress")]
    replaced = {old.path for old, _ in trained}
    last = next((pair for pair in trained if pair[1].path not in replaced), None)
    earlier = {old.path for old, _ in pairs if last and not _ran_with(old, *last)}
    if not any(_has(log, "progress") for log in collected.logs):
        pairs = [(old, new) for old, new in pairs if not _may_have_run_beside(old, new)]
        restarted = {names.of_file(old.path) for old, _ in pairs}
        has_failed = any(x.reading.role != "benign" for _, new in pairs for x in new.notes)
        if has_failed and restarted >= {host for host, _ in by_host}:
            earlier = {old.path for old, _ in pairs}
    _leave_out(collected, earlier)


def _has(log: Log, *kinds: str) -> bool:
    return any(note.reading.kind in kinds for note in log.notes)


def _is_replaced(old: Log, new: Log, host: str) -> bool:
    """Both are one host's. A process that starts late, in a file of its own, replaces no other."""
    if old is new:
        return False
    was, now = (_PREVIOUS.search(paths.without_host(x.path, host).lower()) for x in (old, new))
    if was and not now:
        return True
    if not (old.ended and new.began and new.began.since(old.ended) > 0):
        return False
    if _has(old, "launcher_summary"):
        is_a_jobs = _has(new, *_OF_A_START) or _is_named_alike(old, new)
        return is_a_jobs and _ended_s(old, new.began) < 0
    return _has(old, "launched") and _has(new, "launched")


def _is_named_alike(old: Log, new: Log) -> bool:
    return _DIGITS.sub("", old.path) == _DIGITS.sub("", new.path)


def _may_have_run_beside(old: Log, new: Log) -> bool:
    """A host may have two launchers, and the second's first date may be that of its own end."""
    if _has(new, "launched", "started") or _PREVIOUS.search(old.path.lower()):
        return False
    troubles = (note.stamp for note in new.notes if note.reading.role != "benign")
    return new.began in troubles


def _ran_with(log: Log, before: Log, trained: Log) -> bool:
    """Whether a log is of the start that `trained` is of, and not of the one `before` it."""
    is_whole = _has(log, "launched", "launcher_summary")
    if is_whole and log.began and before.ended and log.began.since(before.ended) > 0:
        return True
    return bool(log.ended and trained.began and log.ended.since(trained.began) > CLOCK_SLACK_S)


def _leave_out(collected: Collected, earlier: set[str]) -> None:
    collected.logs = [log for log in collected.logs if log.path not in earlier]
    collected.skipped += (Skipped(path, _EARLIER) for path in sorted(earlier))


def _keep_logs_of_one_time(collected: Collected) -> None:
    """Leaves out a log that had ended when a later one, of a run that trained, began.

    Only the same host's or rank's stamps are sure to be in the same zone.
    """
    stepped = {log.path: stamp for log in collected.logs if (stamp := _last_step(log))}
    if not stepped or len(collected.logs) < 2:
        return
    origin = next(iter(stepped.values()))
    trained_s = max(stamp.since(origin) for stamp in stepped.values())
    whole = [
        (log, log.began.since(origin), log.ended.since(origin))
        for log in collected.logs
        if log.began and log.ended and paths.before_rotation(log.path) == log.path
        if log.path in stepped or any(note.is_exit for note in log.notes)
    ]
    newest_s = max((began_s for _, began_s, _ in whole if began_s <= trained_s), default=-inf)
    if all(ended_s + CLOCK_SLACK_S >= newest_s for *_, ended_s in whole):
        return
    whole = [(log, began_s, _ended_s(log, origin)) for log, began_s, _ in whole]
    latest_s: dict[str | int, float] = {}
    for log, began_s, _ in whole:
        for voice in _voices(log) if began_s <= trained_s else ():
            latest_s[voice] = max(latest_s.get(voice, began_s), began_s)
    # A log of hosts and ranks that no later one tells of may only have a wrong date.
    newest = {v for log, _, s in whole if s + ZONES_APART_S >= newest_s for v in _voices(log)}
    earlier = {
        log.path
        for log, _, ended_s in whole
        if (ended_s + ZONES_APART_S < newest_s and not _is_apart(log, newest))
        or any(ended_s + CLOCK_SLACK_S < latest_s.get(voice, -inf) for voice in _voices(log))
    }
    _leave_out(collected, earlier)


def _last_step(log: Log) -> Stamp | None:
    steps = (note.stamp for note in reversed(log.notes) if note.reading.kind == "progress")
    return next(filter(None, steps), None)


def _ended_s(log: Log, origin: Stamp) -> float:
    """Not by its last line alone, which may quote an old record."""
    stamps = filter(None, (log.ended, *(note.stamp for note in log.notes)))
    return max(stamp.since(origin) for stamp in stamps)


def _is_apart(log: Log, voices: set[str | int]) -> bool:
    own = _voices(log)
    return bool(own) and own.isdisjoint(voices)


def _voices(log: Log) -> set[str | int]:
    """The hosts and the ranks that it tells of."""
    whos = {log.who, *(note.who for note in log.notes)}
    return {x for who in whos for x in (who.host, who.rank) if x is not None and x != ""}


def _keep_dumps_of_one_time(collected: Collected) -> None:
    """A rank that dies writes no dump, so its file from an earlier failure stays.

    One that ends in the very operation that others do is of this run, whatever its clock says.
    """
    dated = [dump for dump in collected.dumps.values() if dump.created_ns]
    usual_ns = statistics.median_high([dump.created_ns for dump in dated] or [0])
    apart_s = {dump.rank: abs(dump.created_ns - usual_ns) / 1e9 for dump in dated}
    current = {op for dump in dated if apart_s[dump.rank] <= RUNS_APART_S for op in _ends(dump)}
    for dump in dated:
        if apart_s[dump.rank] > RUNS_APART_S and current.isdisjoint(_ends(dump)):
            minutes = apart_s[dump.rank] / 60
            why = f"it is of another run: it ends {minutes:,.0f} minutes from the other dumps"
            collected.skipped.append(Skipped(dump.path, why))
            del collected.dumps[dump.rank]


def _ends(dump: Dump) -> set[tuple[str, int]]:
    last = sorted(dump.counts, key=lambda count: count.order)[-1:]
    return {(op.group, op.seq) for op in dump.pending} | {(c.group, c.entered) for c in last}
