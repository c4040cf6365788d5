"""Knows a line that a file has had before, but for its time, its step or its loss.

Such a line has the same form, label and telling fields. It need not be read to be counted.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from operator import itemgetter

from firstfault.evidence.logs.classify import Form

MAX_REMEMBERED = 1 << 16

# Takes a repeat and its line number. False if the line must be read after all.
Again = Callable[[int, str], bool]


@dataclass(slots=True)
class Seen:
    key: Callable[[str], object]  # tells apart the lines of one form
    again: dict[object, Again]


_IGNORED = Seen(itemgetter(slice(0, 0)), {"": lambda number, line: True})


class Repeats:
    def __init__(self, telling: Collection[str]) -> None:
        self.by_form: dict[Form | None, Seen] = {}
        self._telling = telling
        self._remembered = 0

    def ignore(self, form: Form) -> None:
        self._make_room()
        self.by_form[form] = _IGNORED

    def remember(self, form: Form, label: slice | None, line: str, again: Again) -> None:
        if label is None:
            return
        self._make_room()
        if (seen := self.by_form.get(form)) is None:
            fields = (at for name, at in (*form.numbers, *form.texts) if name in self._telling)
            seen = self.by_form[form] = Seen(itemgetter(label, *fields), {})
        seen.again[seen.key(line)] = again

    def forget(self) -> None:
        self.by_form.clear()
        self._remembered = 0

    def _make_room(self) -> None:
        self._remembered += 1
        if self._remembered > MAX_REMEMBERED:
            self.forget()
