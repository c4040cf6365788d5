"""Whether a line tells of trouble, and whether that is a host's or a process's."""

from firstfault.analyze.identities import Line

# These describe the host, even when a rank prints them.
_OF_THE_HOST = frozenset(
    {"port_down", "port_up", "gid_changed", "driver_load", "oom_kill", "gpu_cleanup"}
    | {"drive_error", "other_device_error", "boot", "boot_report"}
    | {"storage_lost", "storage_back", "storage_error"}
)
_KERNELS = ("process", "xid", "pci")  # fields that a process does not print of its own crash


def is_trouble(line: Line) -> bool:
    return (line.role != "benign" or line.kind in _OF_THE_HOST) and not _lists_itself(line)


def is_record(line: Line) -> bool:
    """Whether it is a host's word, and not a process's or its launcher's."""
    if line.note.is_exit:
        return False
    if line.kind in ("segfault", "gpu_app_fault") and any(map(line.fields.get, _KERNELS)):
        return True
    return line.role == "hardware" or line.kind in _OF_THE_HOST


def _lists_itself(line: Line) -> bool:
    """Then the error that it goes on to quote is its own."""
    listed = line.fields.get("missing_ranks")
    return line.kind == "ranks_failed" and isinstance(listed, list) and line.who.rank in listed
