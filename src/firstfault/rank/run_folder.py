"""Where a rank and its agent meet: files in the host's run folder, which outlive both.

job, view, saved        the latest announced, each replaced whole
addresses               what names stand for (see firstfault.wire.addresses)
credentials             a link to those that its ranks use, which follow it to another folder
store                   the process that serves an unchanged script's store, on rank 0's host
bell                    a FIFO that a rank writes to, to make the agent look now
rank-R-gG.board         the rank's progress (see firstfault.rank.board)
rank-R-gG.bell          a FIFO that the agent writes to when there is a new view
rank-R-gG.out           a FIFO that takes its output, which its waiter copies to its log
rank-R-gG.pid           written by the launcher, so that the agent's successor can adopt it
rank-R-gG.held          when its output last had to wait for the console, written by its waiter
rank-R-gG.exit          lines of a pid and its exit status, of which that pid's last counts
"""

import os
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec
from msgspec import Struct

from firstfault.files import replace_file
from firstfault.job.spec import Job
from firstfault.job.view import Saved, View

FORMAT = 2  # in 1, a rank could not tell whether `Job.dp` counted standbys
OLDEST_FORMAT = 1  # that an agent may find there, beside ranks that it has to stop
VARIABLE = "FIRSTFAULT_SEAT"
STORE_VARIABLE = "FIRSTFAULT_STORE_PORT"  # MASTER_PORT as the agent gave it
EXITS_VARIABLE = "FIRSTFAULT_EXITS"  # the path of the rank's file of exits
AGENT_BELL = "bell"
ADDRESSES = "addresses"
CREDENTIALS = "credentials"
# In a followed log, this prefix and a number give the epoch of the lines after it. A log and a
# board are read at different moments, so only the log itself can say which lines came first.
EPOCH_PREFIX = "firstfault: epoch "


class Assignment(Struct, frozen=True, kw_only=True):
    """All that a rank's process needs to find its agent."""

    host: str
    rank: int
    local_rank: int
    generation: int
    run_dir: str
    log_path: str

    def path(self, suffix: str) -> Path:
        return Path(self.run_dir, f"{stem(self.rank, self.generation)}.{suffix}")

    def environment(self) -> dict[str, str]:
        return {VARIABLE: msgspec.json.encode(self).decode()}

    @classmethod
    def from_environment(cls) -> "Assignment":
        if VARIABLE not in os.environ:
            raise RuntimeError(
                f"{VARIABLE} is not set: start this with `firstfault run` or `firstfault agent`"
            )
        return msgspec.json.decode(os.environ[VARIABLE], type=cls)


def stem(rank: int, generation: int) -> str:
    return f"rank-{rank}-g{generation}"


def announce(run_dir: Path, value: Job | View | Saved) -> None:
    name = "job" if isinstance(value, Job) else "view" if isinstance(value, View) else "saved"
    replace_file(run_dir / name, _encode(value), mode=0o640)  # its ranks may be another user's


def read_job(run_dir: Path, oldest: int = FORMAT) -> Job:
    return _decode_job(_body(run_dir / "job", oldest))


def read_view(run_dir: Path, oldest: int = FORMAT) -> View:
    return _decode_view(_body(run_dir / "view", oldest))


def read_saved(run_dir: Path) -> Saved:
    with suppress(FileNotFoundError):
        return msgspec.msgpack.decode(_body(run_dir / "saved", FORMAT), type=Saved)
    return {}


def open_bell(path: Path) -> int:
    """Open for writing too, so that it never reads as closed and ringing it never fails."""
    with suppress(FileExistsError):
        os.mkfifo(path, 0o600)
    return os.open(path, os.O_RDWR | os.O_NONBLOCK)


def ring(path: Path) -> None:
    """Does nothing if nobody listens, or if the bell is ringing already."""
    with suppress(OSError):
        bell = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
        try:
            os.write(bell, b"!")
        finally:
            os.close(bell)


def silence(bell: int) -> bool:
    """Whether it was ringing."""
    try:
        return bool(os.read(bell, 1 << 16))
    except BlockingIOError:
        return False


def _encode(value: Job | View | Saved) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(value)


def _body(path: Path, oldest: int) -> bytes:
    data = path.read_bytes()
    if not oldest <= data[0] <= FORMAT:
        behind = "the agent" if data[0] < FORMAT else "firstfault in the job's own Python"
        raise ValueError(
            f"the agent writes format {data[0]}, and this release reads {FORMAT}: upgrade {behind}"
        )
    return data[1:]


@lru_cache(maxsize=2)
def _decode_job(data: bytes) -> Job:
    return msgspec.msgpack.decode(data, type=Job)


@lru_cache(maxsize=4)
def _decode_view(data: bytes) -> View:
    return msgspec.msgpack.decode(data, type=View)
