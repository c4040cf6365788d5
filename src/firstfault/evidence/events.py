"""The event: one thing that one host saw."""

from __future__ import annotations

from typing import Literal

from msgspec import Struct

from firstfault.evidence.positions import Snapshot

Lane = Literal["urgent", "bulk"]

# The first five are how a log line is read. A report is the agent's own: kind "stall",
# "moving" or "probe". A metric is a rank's figure for a step.
Role = Literal["hardware", "software", "link", "symptom", "benign", "report", "metric"]
SYMPTOM_ROLES: tuple[Role, ...] = ("link", "symptom")  # trouble that may have begun elsewhere
ERROR_ROLES: tuple[Role, ...] = ("hardware", "software", *SYMPTOM_ROLES)
LINK_ERROR = "nvlink_error"
COVERED = "covered_record"  # a fatal line that a release has voided, though it may be the later
UNDATED = "undated_record"  # a fatal line that may be from before a repair, or from after it
LOG_GAP = "log_gap"  # some of the host's own log was never read, and may have held a fatal line
LAST_POSITIONS = "last"  # the kind of the report that an agent makes as it stops ranks

Cause = Literal[
    "device",  # a fatal hardware record
    "killed",  # a rank was ended by its own host: the OOM killer, a segfault, SIGKILL
    "exception",  # a rank exited by its own error
    "lost",  # ranks that had started are gone, and no exit was seen: the host rebooted
]


class Fault(Struct, frozen=True, array_like=True, gc=False):
    """Marks an event as a first-hand record of a failure that began on its host."""

    cause: Cause
    ranks: tuple[int, ...] = ()  # where known
    signature: str = ""  # equal for two ranks that fail in the same way


class Event(Struct, frozen=True, array_like=True, gc=False):
    host: str
    incarnation: int  # of the agent: random, and never reused
    lane: Lane
    seq: int  # from 1 in each lane of an incarnation
    order: int  # its place among both lanes, in the order that the agent read them
    hlc: int
    wall_ns: int  # by the host's own clock, for display
    epoch: int  # in which it arose
    slot: int  # how many ledger records the agent knew of
    role: Role
    kind: str
    text: str
    rank: int = -1  # that printed it, if one did
    fault: Fault | None = None
    snapshot: Snapshot | None = None  # on faults, reports, and a host's first symptom in a view
    relayed: tuple[Event, ...] = ()  # a probed host's answer: its faults and latest snapshot
    peer: str = ""  # the host that the line names, if it names one

    @property
    def id(self) -> str:
        return f"{self.host}/{self.incarnation:x}/{self.lane[0]}{self.seq}"

    @property
    def is_link_record(self) -> bool:
        """Every GPU that is linked to a dead one logs these too, on whichever host."""
        return self.is_fatal_record and self.kind == LINK_ERROR

    @property
    def is_fatal_record(self) -> bool:
        """Whether the kernel, a monitor or an operator says so, and not a dying rank's words."""
        return self.fault is not None and self.fault.cause == "device" and self.rank < 0
