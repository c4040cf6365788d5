"""The script's own files, such as an exported model, which a restart must not spoil."""

import os
import secrets
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import torch

from firstfault.rank.disk import Stream
from firstfault.rank.folder import Turn


class Turns(Protocol):
    def turn(self, step: int, earlier: int) -> Turn: ...
    def take_turn(self, path: Path, turn: Turn) -> bool: ...
    def has_come(self, path: Path, turn: Turn) -> bool: ...


class _Draft(NamedTuple):
    file: Path
    place: Path
    turn: Turn


class Exports:
    """Files that one replica writes for all. Each appears whole, and never replaces a later one.

    A writer may be suspended at any line, so no check before its rename could make that safe.
    Instead a later writer takes away the draft that the rename needs. Each writer, in this order:

    1. Writes a draft beside the file, with its turn in the name.
    2. Marks its turn in the checkpoint folder, and gives up if a later one is marked.
    3. Deletes the drafts of earlier turns.
    4. Renames its draft, if that is still there.

    An earlier writer that saw no later mark made its draft before that mark, so step 3 finds it.

    The replica that leads may die, or sit out and miss that line, while its twins train on. So a
    *deputy* writes a draft too, which it keeps until the lead has left its mark and moved on.
    """

    def __init__(self, turns: Turns) -> None:
        self._turns = turns
        self._step = 0
        self._writes: Counter[Path] = Counter()  # at that step
        self._stand_ins: list[tuple[int, _Draft]] = []  # each with its lead

    def write(self, path: Path, step: int, write: Stream) -> bool:
        return self._place(self._draft(path, step, write))

    def stand_in(self, lead: int, path: Path, step: int, write: Stream) -> None:
        self._stand_ins.append((lead, self._draft(path, step, write)))

    def settle(self, is_past_them: Callable[[int], bool]) -> None:
        stand_ins, self._stand_ins = self._stand_ins, []
        for lead, draft in stand_ins:
            if is_past_them(lead) and self._turns.has_come(draft.place, draft.turn):
                draft.file.unlink(missing_ok=True)
            else:
                self._place(draft)

    def _draft(self, path: Path, step: int, write: Stream) -> _Draft:
        if step != self._step:
            self._step, self._writes = step, Counter()
        turn = self._turns.turn(step, self._writes[path])
        self._writes[path] += 1
        draft = path.with_name(f".{path.name}.{turn}.{secrets.token_hex(4)}")
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            with draft.open("xb") as file:
                write(file)
                file.flush()
                os.fsync(file.fileno())
        except BaseException:
            draft.unlink(missing_ok=True)
            raise
        return _Draft(draft, path, turn)

    def _place(self, draft: _Draft) -> bool:
        try:
            if self._turns.take_turn(draft.place, draft.turn):
                _delete_drafts_before(draft)
                with suppress(FileNotFoundError):
                    draft.file.replace(draft.place)
                    return True
            return False
        finally:
            draft.file.unlink(missing_ok=True)


def _delete_drafts_before(draft: _Draft) -> None:
    prefix = f".{draft.place.name}."
    for other in draft.place.parent.iterdir():
        if other.name.startswith(prefix):
            turn = Turn.parse(other.name.removeprefix(prefix).rpartition(".")[0])
            if turn and turn < draft.turn:
                other.unlink(missing_ok=True)


class Replay:
    """While a new process runs through phases that have ended, `torch.save` replaces no file.

    The lines after such a phase ran once already, with that phase's weights.
    """

    def __init__(self, say: Callable[[str], None]) -> None:
        self._say = say
        self._plain: Any = None

    @property
    def is_on(self) -> bool:
        return self._plain is not None

    def begin(self) -> None:
        if self.is_on:
            return
        plain = self._plain = torch.save

        @wraps(plain)
        def save(obj: object, f: Any, *arguments: Any, **options: Any) -> None:
            if self.is_on and isinstance(f, str | os.PathLike) and os.path.exists(f):
                self._say(f"{f} is left as it is, since its phase ended before this process began")
            else:
                plain(obj, f, *arguments, **options)

        torch.save = save

    def end(self) -> None:
        if self.is_on:
            torch.save, self._plain = self._plain, None
