"""Leaves out the files that another run of the job left in the same folder."""

import statistics
from collections.abc import Callable

from firstfault.analyze.collect import Collected, Skipped
from firstfault.analyze.logfile import Log

# PyTorch's default time-out. The ranks of one run all block much sooner after the first does.
RUNS_APART_S = 600


def keep_one_run(collected: Collected) -> None:
    _keep_latest_job(collected)
    _keep_one_attempt(collected)
    _keep_latest_generations(collected)
    _keep_dumps_of_one_time(collected)


def _keep_one_attempt(collected: Collected) -> None:
    """The last of torchrun's attempts that trained. Later ones only failed to start."""
    found = [
        (any(note.reading.kind == "progress" for note in log.notes), int(log.named["attempt"]))
        for log in collected.logs
        if "attempt" in log.named
    ]
    _, kept = max(found, default=(False, 0))
    _keep(collected, "attempt", lambda log: kept)


def _keep_latest_job(collected: Collected) -> None:
    latest = max((int(log.named.get("job", 0)) for log in collected.logs), default=0)
    _keep(collected, "job", lambda log: latest)


def _keep_latest_generations(collected: Collected) -> None:
    """A replica restarts by itself, so each rank has a latest generation of its own."""
    latest: dict[str | None, int] = {}
    for log in collected.logs:
        rank = log.named.get("rank")
        latest[rank] = max(latest.get(rank, 0), int(log.named.get("generation", 0)))
    _keep(collected, "generation", lambda log: latest[log.named.get("rank")])


def _keep(collected: Collected, name: str, wanted: Callable[[Log], int]) -> None:
    """Leaves out the logs whose paths give another value for `name`."""
    logs, collected.logs = collected.logs, []
    for log in logs:
        if name not in log.named or int(log.named[name]) == wanted(log):
            collected.logs.append(log)
        else:
            collected.skipped.append(Skipped(log.path, f"{name} {wanted(log)} is read"))


def _keep_dumps_of_one_time(collected: Collected) -> None:
    """A rank that dies writes no dump, so its file from an earlier failure stays."""
    dated = [dump for dump in collected.dumps.values() if dump.created_ns]
    usual_ns = statistics.median_high([dump.created_ns for dump in dated] or [0])
    for dump in dated:
        if (apart_s := abs(dump.created_ns - usual_ns) / 1e9) > RUNS_APART_S:
            why = f"it is of another run: it ends {apart_s / 60:,.0f} minutes from the other dumps"
            collected.skipped.append(Skipped(dump.path, why))
            del collected.dumps[dump.rank]
