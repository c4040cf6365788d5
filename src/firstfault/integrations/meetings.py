"""A script's own collectives between steps, among the replicas that train.

Each replica leaves its value in a file, and waits. The lead collects the values of all that come,
and links them into one *record*, which everybody takes. If the lead is lost, the next replica does.

A meeting is named by its hook, that hook's number in the training, and its order in that hook. A
process that runs a hook late, as a replacement does, reads the record and is awaited by nobody. So
each hook's latest two rounds of records are kept.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import partial
from typing import Any, NamedTuple, TypeVar

import xxhash

from firstfault.integrations.earlier import remove_earlier
from firstfault.integrations.meeting_files import MeetingFiles
from firstfault.integrations.placeholders import Placeholders
from firstfault.torch import RefusalError
from firstfault.torch.loop.roll import Roll

T = TypeVar("T")


class Place(NamedTuple):
    hook: str
    number: int = 0


BEFORE, AFTER = Place("before training"), Place("after training")
_BEGUN = "begun"  # a file: some replica has left the lines before the loop
_is_alone = ContextVar("is_alone", default=False)


@contextmanager
def alone() -> Iterator[None]:
    """Around the script's lines that no twin is running, such as a save's. None meets there."""
    token = _is_alone.set(True)
    try:
        yield
    finally:
        _is_alone.reset(token)


class Meetings:
    def __init__(self, roll: Roll, leads: Callable[[], bool], files: MeetingFiles) -> None:
        self._roll, self._leads, self._files = roll, leads, files
        self.place: Callable[[], Place | None] = lambda: BEFORE  # None within a pass
        self._has_begun = self._has_left = self._has_met = False
        self._rounds: defaultdict[str, dict[int, list[str]]] = defaultdict(dict)  # records' names
        self._placeholders = Placeholders()
        for left in files.folder.glob(f"at.{roll.own}.*"):  # by the process that this one replaces
            left.unlink(missing_ok=True)

    # What a script asks for.

    def barrier(self) -> None:
        self._meet(self._here("a barrier"), [])

    def broadcast(self, value: T) -> T:
        """The lead's, which alone may have worked it out."""
        leads, place = self._leads(), self._here("a broadcast")
        which = place.hook, len(self._rounds[place.hook].get(place.number, ()))
        has_it = leads and not (self._has_begun and self._placeholders.is_one(which, value))
        sent: list[T] | None = self._meet(place, [value] * has_it)
        if sent == [] and self._has_begun:
            self._roll.restart(
                "the lead was lost before it had broadcast its value, or a new lead has given its "
                "placeholder, as it does if the script keeps its rank in a variable"
            )
        if sent and not leads:
            self._placeholders.note(which, value, sent[0])
        return sent[0] if sent and not leads else value

    def gather(self, value: T, counts: bool = True, place: Place | None = None) -> list[T]:
        """Of the replicas that count, with the lead's first. A standby never does."""
        counts &= self._roll.has_a_seat
        return self._meet(place or self._here("a collective"), [value] * counts) or [value]

    # What an adapter says.

    def begin_training(self) -> None:
        if not self._has_begun and self._roll.own in self._roll.members:
            remove_earlier(self._files.folder)
            (self._files.folder / _BEGUN).touch()
        self._has_begun = True

    def keep_readable(self) -> None:
        """At each step."""
        self._placeholders.has_followed |= self._roll.lead != self._roll.own
        if self._has_met and self._leads():
            self._files.renew(lambda name: "_" in name and not name.startswith("at."))

    def leave(self) -> None:
        """This process has failed, so none is to wait for it while it tidies up."""
        self._has_left = True
        with suppress(OSError):
            self._files.put(f"at.{self._roll.own}.its-end", [])

    def count_afresh(self) -> None:
        """This process is about to run again some hooks that it has run."""
        self._rounds.clear()

    # One meeting.

    @property
    def _is_alone(self) -> bool:
        return self._has_left or _is_alone.get()

    def _here(self, what: str) -> Place:
        if (place := self.place()) is None and not self._is_alone:
            raise RefusalError(
                f"firstfault cannot run a framework's script with {what} across ranks within a "
                "training pass, since one replica may run several ranks' passes; take it out, or "
                "move it to a hook that comes after the optimizer's step"
            )
        return place or BEFORE

    def _meet(self, place: Place, own_values: list[Any]) -> list[Any] | None:
        """All that were given. None if this process is alone, or is late and finds no record."""
        if self._is_alone:
            return None
        roll, name, self._has_met = self._roll, self._next_name(place), True
        members, lead = roll.members, roll.lead
        own = f"at.{roll.own}.{name}"
        if is_awaited := roll.own in members:
            self._files.put(own, own_values)
        try:
            for replica in _lead_first(members, lead):
                if replica == roll.own:
                    self._collect(name, _lead_first(members, lead))
                elif not self._is_recorded(name):
                    roll.wait(replica, partial(self._is_over, name, replica), roll.patience_s)
                if self._is_recorded(name):
                    break
            return self._latest(name)
        finally:
            if is_awaited:
                self._files.remove(own)

    def _next_name(self, place: Place) -> str:
        rounds = self._rounds[place.hook]
        names = rounds.setdefault(place.number, [])
        for old in sorted(rounds)[:-2] if self._roll.own in self._roll.members else ():
            for name in rounds.pop(old):
                self._files.remove(name)
        hook = xxhash.xxh3_64_hexdigest(place.hook.encode())
        names.append(f"{hook}_{len(names)}_{place.number}")
        return names[-1]

    def _collect(self, name: str, members: list[int]) -> None:
        roll, values = self._roll, []
        for replica in members:
            theirs = f"at.{replica}.{name}"
            if replica != roll.own:
                roll.wait(replica, partial(self._is_over, name, replica, theirs), roll.patience_s)
            with suppress(FileNotFoundError):
                values += self._files.read(theirs)
        if not self._is_overtaken(name):
            self._files.put_first(name, values)

    def _is_over(self, name: str, replica: int, awaited: str | None = None) -> bool:
        """Also if that twin waits at another meeting, as it may if their lines differ."""
        files = self._files.names()
        if name in files or awaited in files:
            return True
        at = (each.split(".")[2] for each in files if each.startswith(f"at.{replica}."))
        is_elsewhere = any(other != name and other not in files for other in at)
        return is_elsewhere or (_BEGUN in files and not self._has_begun)

    def _is_recorded(self, name: str) -> bool:
        return name in self._files.names()

    def _is_overtaken(self, name: str) -> bool:
        return max(self._numbers_like(name), default=-1) > int(name.rpartition("_")[2])

    def _latest(self, name: str) -> list[Any] | None:
        """That one, or else the latest of its hook and order."""
        stem = name.rpartition("_")[0]
        for each in name, *(f"{stem}_{n}" for n in sorted(self._numbers_like(name), reverse=True)):
            with suppress(FileNotFoundError):
                return self._files.read(each)
        return None

    def _numbers_like(self, name: str) -> list[int]:
        parts = (each.rpartition("_") for each in self._files.names())
        return [int(number) for stem, _, number in parts if stem == name.rpartition("_")[0]]


def _lead_first(replicas: Iterable[int], lead: int) -> list[int]:
    return sorted(replicas, key=lambda each: (each != lead, each))
