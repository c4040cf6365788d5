"""How one process ended.

Within one process, order is causal order. So the first thing that went wrong for a process, after
its last steps, says whether it failed by itself or was a victim. Whatever a scheduler's order to
stop comes before is teardown.
"""

from dataclasses import dataclass, field

from firstfault.analyze.identities import Line
from firstfault.analyze.logfile import Log
from firstfault.analyze.who import Who

TIMED_OUT = frozenset(("collective_timeout", "barrier_timeout", "stall_warning", "peer_lost"))
BLOCKED = TIMED_OUT | {"pg_status", "remote_closed", "remote_error", "ranks_failed"}
NOTICED = BLOCKED | {"dump_signal", "store_lost", "sigterm", "ib_flushed"}
FAILING_EXITS = frozenset(("worker_exit", "abort"))  # a victim's, or the sequel to an own error


@dataclass(slots=True)
class Story:
    """What one process printed, and what its launcher said of it.

    Lines that name only their host make one story for that host.
    """

    who: Who
    lines: list[Line] = field(default_factory=list)  # since its last steps
    exits: list[Line] = field(default_factory=list)
    survived: int = 0  # earlier error lines, which the job went on stepping after
    last_survived: Line | None = None
    survived_a_wait: bool = False  # by the order of lines, which joining files can upset
    progress: Line | None = None
    joined: Line | None = None  # its last line about joining a group
    steps: dict[str, int] = field(default_factory=dict)  # the last in each of its files
    logs: list[Log] = field(default_factory=list)
    cut: bool = False  # its log has lost its end, or its beginning

    @property
    def last_step(self) -> int:
        return (self.progress.number("step") or 0) if self.progress else 0

    def first(self, kinds: frozenset[str]) -> Line | None:
        for line in self.lines:
            if line.kind in kinds:
                return line
        return None

    def joined_after(self, line: Line) -> bool:
        joined = self.joined
        return joined is not None and joined.log is line.log and joined.note.last > line.note.last

    @property
    def blocked(self) -> bool:
        return any(map(tells_of_a_wait, self.lines))

    @property
    def is_whole(self) -> bool:
        """Whether all that it printed is here, so that its having said nothing means something."""
        own = (log.who.rank in (None, self.who.rank) for log in self.logs)
        return any(own) and not self.cut

    @property
    def failing_exit(self) -> Line | None:
        """The launcher's word that it ended badly, if that came before any order to stop it."""
        first = self.exits[0] if self.exits else None
        failed = first and first.kind in FAILING_EXITS and first.number("exit_code") != 0
        return first if failed else None

    @property
    def own_error(self) -> Line | None:
        """Its own error, unless it had already noticed trouble elsewhere."""
        # An exception at the end of a cut log may have been caught, unless the exit confirms it.
        last_words = not self.cut or self.failing_exit is not None
        error = None
        for line in (*self.lines, *self.exits):
            if line.role == "software" and line.note.of_a_thread:
                error = error or line  # it stands only if nothing worse follows
            elif line.role == "software" and (last_words or line.kind != "exception"):
                error = line
                if line.kind != "exception":  # it outlived any exception but the last
                    break
            elif line.kind in NOTICED or line.kind == "forced_kill" or line.role == "link":
                break
        return error

    @property
    def lived_on(self) -> bool:
        """Whether it went on to wait like the rest, or had to be stopped."""
        if not self.who.is_a_process:
            return self.first(TIMED_OUT) is not None
        return self.blocked or any(line.kind in ("sigterm", "forced_kill") for line in self.exits)


def tells_of_a_wait(line: Line) -> bool:
    """A hung rank's threads lose the store too, but do not raise that."""
    raised = line.kind == "store_lost" and line.note.traced and line.who.rank is not None
    return line.kind in BLOCKED or line.role == "link" or raised
