"""Notices a new lead that gives a broadcast what it gave while it only received.

A script that keeps its rank in a variable does not work the value out there. Nothing shows where a
script has its rank from, so this goes by the values. A wrong guess only costs a restart, after
which the lead is a process that has never followed.
"""

from contextlib import suppress

from firstfault.torch.skeleton import NotPlainError
from firstfault.torch.state import digests

Which = tuple[str, int]  # a broadcast's hook, and its order there


class Placeholders:
    def __init__(self) -> None:
        self.has_followed = False  # another replica has led this process
        self._given: dict[Which, bytes | None] = {}  # None once the lead has sent that very value

    def note(self, which: Which, given: object, received: object) -> None:
        if self._given.get(which, b"") is not None:
            own = _digest(given)
            self._given[which] = None if own == _digest(received) else own

    def is_one(self, which: Which, value: object) -> bool:
        if which not in self._given:
            values = value if isinstance(value, list) else [value]
            return self.has_followed and bool(values) and all(each is None for each in values)
        if (given := self._given[which]) is not None and given == _digest(value):
            return True
        self._given[which] = None  # the script works it out here too
        return False


def _digest(value: object) -> bytes | None:
    with suppress(NotPlainError, RecursionError):
        return digests.of_tree([value])
    return None
