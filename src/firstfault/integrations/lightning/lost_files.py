"""Removes the files that a `ModelCheckpoint` saved in steps that a restart has gone back past.

The state that knew of them is gone, so each save is also noted in the job's folder. When training
ends, such a file goes if its saver holds `save_top_k` others that are as good, or as late. One that
is better than those stays, since the steps that were trained again may never have matched it.

Notes go under the job that began the training, and the path of its folder. So neither a fresh start
nor a copy of that folder removes another run's files.
"""

import os
from collections import defaultdict
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import xxhash

from firstfault.integrations.together import Together


class _Note(NamedTuple):
    path: str
    saver: str  # its `state_key`, or "" if no saver ranks that file
    merit: float  # higher is better


class LostFiles:
    def __init__(self, savers: Sequence[Any], together: Together) -> None:
        self._savers, self._together = {each.state_key: each for each in savers}, together

    def note(self, path: str, step: int, first_job: str) -> None:
        """Before the file is saved, at that step of the trainer's."""
        note = _Note(path, "", 0.0)
        for key, saver in self._savers.items():
            if path in (ranked := _ranked(saver, step)):
                note = _Note(path, key, ranked[path])
        name = xxhash.xxh3_64_hexdigest(os.fsencode(f"{self._together.lineage} {step} {note}"))
        self._together.settle(f"{self._notes_of(first_job)}/{name}", tuple(note))

    def is_ranked(self, path: str) -> bool:
        """By a metric, so that no later save need ever match it."""
        return any(e.monitor and path in _ranked(e, 0) for e in self._savers.values())

    def is_anothers(self, path: str, first_job: str) -> bool:
        """A file that the job has not saved. A twin that is ahead may have, or a lost step."""
        if not os.path.lexists(path):
            return False
        return all(
            _Note(*e).path != path for e in self._together.settled(self._notes_of(first_job))
        )

    def remove(self, named: Collection[str], first_job: str) -> None:
        """`named` are the files that the state knows of."""
        notes = defaultdict(list)
        for note in map(_Note._make, self._together.settled(self._notes_of(first_job))):
            notes[note.path].append(note)
        found = (link for each in self._savers.values() for link in Path(each.dirpath).glob("*"))
        linked = {link.resolve() for link in found if link.is_symlink()}
        for path in sorted(notes.keys() - named):
            file = self._together.placed(path)
            # A name may have been saved several times, and the file is any one of those.
            is_outdone = all(map(self._is_outdone, notes[path]))
            if is_outdone and file.exists() and file.resolve() not in linked:
                self._together.remove(file)

    def _notes_of(self, first_job: str) -> str:
        return f"saved/{first_job}-{xxhash.xxh3_64_hexdigest(bytes(self._together.folder))}"

    def _is_outdone(self, note: _Note) -> bool:
        saver = self._savers.get(note.saver)
        if saver is None or not Path(note.path).is_relative_to(os.path.abspath(saver.dirpath)):
            return False
        ranked = _ranked(saver, saver._last_global_step_saved)
        rivals = (path for path, merit in ranked.items() if merit >= note.merit)
        return bool(0 < saver.save_top_k <= sum(map(os.path.exists, rivals)))


def ever_saved(together: Together) -> set[str]:
    """By any job on this folder."""
    return {_Note(*each).path for each in together.settled("saved/*")}


def _ranked(saver: Any, latest_step: int) -> dict[str, float]:
    """The files that it keeps for `save_top_k`, each with its merit."""
    if saver.monitor is None:
        merits = {saver.best_model_path: latest_step}
    else:
        sign = -1 if saver.mode == "min" else 1
        merits = {path: sign * score for path, score in saver.best_k_models.items()}
    return {os.path.abspath(path): float(merit) for path, merit in merits.items() if path}
