"""Where a script was as it exported, so that the same script can go on from that line.

Unlike a checkpoint, an export may be made between any two lines, and another script may load it.
"""

from enum import IntEnum

from msgspec import Struct
from msgspec.structs import replace

from firstfault.torch.loop.course import Course, name_of


class Lines(IntEnum):
    """Which of a phase's lines had changed the state. The highest of a replica's ranks' counts."""

    NONE = 0
    TO_THE_LOOP = 1  # which may have ended
    SOME_AFTER_IT = 2
    ALL = 3  # and the script had left its phases
    UNKNOWN = 4


class Bookmark(Struct, frozen=True):
    """The other fields are as in `Course`."""

    lines: Lines
    phase: int
    name: int | None
    batches: int
    skipped: list[int]
    total: int
    counted_from: int | None
    batches_then: int | None
    has_ended: bool  # the loop
    asked: int  # its total, even if it ended sooner
    samplers: tuple[tuple[int, ...], ...]

    @classmethod
    def of(cls, course: Course, lines: Lines) -> "Bookmark":
        has_ended = course.ending not in (None, "stop")
        return cls(
            lines,
            course.phase,
            course.name,
            course.batches,
            course.skipped,
            course.step if has_ended else course.total,
            course.counted_from,
            course.batches_then,
            has_ended,
            course.total,
            course.samplers,
        )

    def is_among(self, items: list[object]) -> bool:
        """Whether those begin the phases that it is in. Each replica may have its own order."""
        return 0 < self.phase <= len(items) and any(name_of(each) == self.name for each in items)

    def in_its_loop(self, course: Course) -> Course:
        return replace(
            course,
            loop=self.phase or 1,
            phase=self.phase,
            name=self.name,
            total=self.total,
            counted_from=self.counted_from,
            batches_then=self.batches_then,
            ending="total" if self.has_ended else None,
        )
