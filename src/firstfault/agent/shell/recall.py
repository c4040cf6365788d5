"""What an agent whose disk was emptied can learn from the run folder, which is in memory."""

import re
from pathlib import Path

from firstfault.agent.core.contract import Memory, Started
from firstfault.agent.shell.spawn import find
from firstfault.rank import run_folder as files
from firstfault.rank.run_folder import Assignment

_PID_FILE = re.compile(r"rank-(\d+)-g(\d+)\.pid")


def recall(run_dir: Path) -> Memory:
    """Empty unless a rank still runs. Then the host is not idle, and the rank must be fenced."""
    names = (_PID_FILE.fullmatch(path.name) for path in sorted(run_dir.iterdir()))
    started = tuple(Started(int(name[1]), int(name[2])) for name in names if name)
    if not any(_runs(run_dir, each) for each in started):
        return Memory()
    try:
        job = files.read_job(run_dir, files.OLDEST_FORMAT)
        view = files.read_view(run_dir, files.OLDEST_FORMAT)
    except FileNotFoundError:
        return Memory()
    return Memory(job=job, view=view, started=started, ledger=view.ledger, from_first_release=())


def _runs(run_dir: Path, started: Started) -> bool:
    assignment = Assignment(
        host="", rank=started.rank, local_rank=0, generation=started.generation,
        run_dir=str(run_dir), log_path="",
    )  # fmt: skip
    spawned = find(assignment)
    return spawned is not None and spawned.rank.exists()
