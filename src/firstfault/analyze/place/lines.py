"""A line once it is placed, and whether it tells of a host's trouble or a process's."""

from msgspec import Struct

from firstfault.analyze.read.logfile import Log, Note
from firstfault.analyze.read.who import Who
from firstfault.evidence.logs.classify import Fields
from firstfault.evidence.logs.patterns import LineRole
from firstfault.evidence.logs.stamps import Stamp

TIMED_OUT = frozenset(
    {"collective_timeout", "timeout_abort", "barrier_timeout", "stall_warning", "peer_lost"}
)
BLOCKED = TIMED_OUT | {
    "pg_status",
    "remote_closed",
    "remote_error",
    "ranks_failed",
    "size_mismatch",
}
NOTICED = BLOCKED | {"dump_signal", "store_lost", "sigterm", "ib_flushed"}
# These describe the host, even when a rank prints them.
_OF_THE_HOST = frozenset(
    {"port_down", "port_up", "gid_changed", "driver_load", "oom_kill", "gpu_cleanup"}
    | {"drive_error", "other_device_error", "boot", "boot_report"}
    | {"storage_lost", "storage_back", "storage_error"}
)
_KERNELS = ("process", "xid", "pci")  # fields that a process does not print of its own crash


class Line(Struct, gc=False, eq=False):
    """A note, with the file that it is from and the process that it is of."""

    note: Note
    log: Log
    who: Who
    role: LineRole
    kind: str
    fields: Fields
    stamp: Stamp | None

    def number(self, name: str) -> int | None:
        value = self.fields.get(name)
        return value if isinstance(value, int) else None

    def text(self, name: str) -> str:
        return str(self.fields.get(name, ""))

    @property
    def quoted(self) -> str:
        return f"{self.log.path}:{self.note.cited}: {self.note.text}"


def is_trouble(line: Line) -> bool:
    return (line.role != "benign" or line.kind in _OF_THE_HOST) and not _lists_itself(line)


def is_record(line: Line) -> bool:
    """Whether it is a host's word, and not a process's or its launcher's."""
    if line.note.is_exit:
        return False
    if line.kind in ("segfault", "gpu_app_fault") and any(map(line.fields.get, _KERNELS)):
        return True
    return line.role == "hardware" or line.kind in _OF_THE_HOST


def missing_ranks(line: Line) -> list[int]:
    listed = line.fields.get("missing_ranks")
    return listed if isinstance(listed, list) else []


def _lists_itself(line: Line) -> bool:
    """Then the error that it goes on to quote is its own."""
    return line.kind == "ranks_failed" and line.who.rank in missing_ranks(line)
