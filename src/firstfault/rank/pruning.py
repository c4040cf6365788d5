"""What a job deletes from its checkpoint folder: rule 2 of `firstfault.rank.folder`."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from itertools import islice

from firstfault.job.view import Checkpoint, View
from firstfault.rank import thinning
from firstfault.rank.disk import Disk, lacks_room
from firstfault.rank.lineages import (
    SEEN,
    Lineage,
    Lineages,
    Shape,
    folder_of,
)
from firstfault.rank.origins import first_step, loaded_for, of_this_job, since_any_rollback


class Pruning(ABC):
    """A part of `Folder`."""

    _disk: Disk
    _shape: Shape
    _shard: int
    _clock: Callable[[], float]
    _saved_s: dict[str, float]  # of its own saves, by folder

    @abstractmethod
    def _look(self) -> Lineages: ...

    def prune(self, view: View, keep: int | None) -> bool:
        """Spares the job's last `keep`. True if more can go once the ledger catches up.

        A rollback may still name the last `keep` that led to the ledger's checkpoint, so it spares
        those too, unless the job is stopping.
        """
        found = self._look()
        recorded = named = of_this_job(view.recorded, view)
        if named and (lineage := found.begun_in(named.lineage, view)):
            saved = Checkpoint(lineage.number, named.step)
            earlier = found.before_any_break(saved)
            if named.step < first_step(lineage):  # it has passed over what it began from
                earlier = loaded_for(found, lineage, named.step)
            if earlier != saved:
                owner = found.by_number.get(earlier.lineage) if earlier else None
                is_ours = earlier and owner and owner.job == lineage.job
                recorded = (
                    Checkpoint(owner.epoch, earlier.step) if earlier and owner and is_ours else None
                )
        history = found.history(found.begun_in(view.lineage, view))
        led_to_it = (each for each in history if recorded and each.step <= recorded.step)
        offered = islice(filter(found.is_complete, led_to_it), 0 if view.stopping else keep or 0)
        is_waiting, held = False, set(map(folder_of, offered))
        for path, superseded_from in self._unwanted(found, view, keep):
            if not (recorded and recorded >= superseded_from):
                is_waiting |= not (named and named >= superseded_from)
            elif path in held:
                is_waiting = True
            # If a restart has gone back past it, it holds work that is yet to be done again.
            elif recorded.step + 1 >= superseded_from.step:
                self._remove(path)
        if is_waiting and keep and (own := found.begun_in(view.lineage, view)):
            self._thin(found, own, _recorded_step(view), keep)
        return is_waiting

    def may_thin(self, view: View) -> bool:
        """Whether what it saves from now on may go though the ledger names it."""
        own = self._look().begun_in(view.lineage, view)
        saved_s = self._saves_in(own) if own else {}
        return thinning.is_near(saved_s, _recorded_step(view), self._clock())

    def _saves_in(self, own: Lineage) -> dict[int, float]:
        """When this process saved each of those steps."""
        folders = ((step, folder_of(Checkpoint(own.number, step))) for step in own.steps)
        return {step: self._saved_s[at] for step, at in folders if at in self._saved_s}

    def _thin(self, found: Lineages, own: Lineage, recorded: int, keep: int) -> None:
        saved_s = self._saves_in(own)
        folders = {step: folder_of(Checkpoint(own.number, step)) for step in saved_s}
        if thinning.thinned(saved_s, recorded, (), keep):  # as a rule, it need list nothing more
            whole = {
                s: t for s, t in saved_s.items() if found.is_complete(Checkpoint(own.number, s))
            }
            seen = [step for step in whole if SEEN in self._disk.names(folders[step])]
            for step in thinning.thinned(whole, recorded, seen, keep):
                self._remove(folders[step])

    def _remove(self, path: str) -> None:
        for shard in range(self._shape.shards):
            self._disk.remove(f"{path}/shard-{shard}")
        self._disk.remove(path)
        self._saved_s.pop(path, None)

    def clear_failed(self, view: View, step: int, only_own: bool = False) -> None:
        """For a writer whose last save failed: what is incomplete before `step` will stay so."""
        found = self._look()
        if own := found.begun_in(view.lineage, view):
            for checkpoint in (Checkpoint(own.number, each) for each in own.steps if each < step):
                listed = self._disk.names(folder_of(checkpoint)) if only_own else []
                if not (f"shard-{self._shard}" in listed or found.is_complete(checkpoint)):
                    self._clear(own, checkpoint)

    def _clear(self, own: Lineage, checkpoint: Checkpoint) -> None:
        """A former writer may yet complete it. Either that sees the mark, or this its shard."""
        try:
            self._disk.link(f"{own.folder}/intent", cleared(checkpoint))
        except OSError as error:
            if not lacks_room(error):  # even for a name, which that shard needs too
                raise
        folder, shards = folder_of(checkpoint), range(self._shape.shards)
        if not all(self._disk.has(f"{folder}/shard-{shard}") for shard in shards):
            self._disk.remove(folder)

    def _unwanted(
        self, found: Lineages, view: View, keep: int | None
    ) -> Iterator[tuple[str, Checkpoint]]:
        """Each path, with the first of the ledger's checkpoints that would supersede it."""
        history = found.history(found.begun_in(view.lineage, view))
        wanted = set(islice(filter(found.is_complete, history), keep or 0))
        for lineage in since_any_rollback(found, view):
            if lineage.has_parent:
                yield lineage.parent, Checkpoint(lineage.epoch, first_step(lineage) + 1)
            for step in lineage.steps if keep else ():
                if (checkpoint := Checkpoint(lineage.number, step)) not in wanted:
                    yield folder_of(checkpoint), Checkpoint(lineage.epoch, step + 1)


def cleared(checkpoint: Checkpoint) -> str:
    return f"lineage-{checkpoint.lineage}/cleared-{checkpoint.step}"


def _recorded_step(view: View) -> int:
    """Of the view's own lineage, or -1."""
    return view.recorded.step if view.recorded and view.recorded.lineage == view.lineage else -1
