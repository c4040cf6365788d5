"""What a lineage starts from, and its first files: rules 1, 3 and 6 of `firstfault.rank.folder`."""

from contextlib import suppress

import msgspec

from firstfault.job.view import UNSEEN, Checkpoint, View
from firstfault.rank.disk import Disk, lacks_room, numbered
from firstfault.rank.lineages import (
    Decision,
    Intent,
    Lineage,
    Lineages,
    Shape,
    Unusable,
    folder_of,
)


class UnseenFolderError(OSError):
    """The job's files are not at this path on this host. Another host may do better."""


class Fenced(Exception):
    """A plan has replaced this process, which has not heard of it."""


class Origins:
    """A part of `Folder`."""

    def __init__(self, disk: Disk, shape: Shape, shard: int) -> None:
        self._disk, self._shape, self._shard = disk, shape, shard
        self._intents: dict[int, Intent] = {}
        self._has_seen_job = False
        self.root = disk.root
        self.last_saved: Checkpoint | None = None  # here, by an earlier job of the ledger's

    def check_seen(self, view: View) -> None:
        """A job that has trained or saved has left an intent, unless there was no room."""
        left_files = view.under_way or of_this_job(view.recorded or view.restore, view)
        self._has_seen_job = bool(self._look().of_job(view))
        if left_files and not self._has_seen_job and not self._disk.is_full():
            raise self._unseen()

    def mark_rollback(self, view: View) -> None:
        """Of the view's ledger, if that still holds the checkpoint which the rollback named.

        Whoever hears of it first does this: an agent, a rank, or a rank of the ledger's next job.
        """
        if not ((named := view.restore) and named.lineage < view.rollback):
            return
        found = self._look()
        lineage = found.of_ledger(view.ledger, named.lineage)
        if lineage and (checkpoint := found.at_step(lineage, named.step)):
            self._mark_decision(lineage, Decision(view.rollback, checkpoint))

    def _mark_decision(self, lineage: Lineage, decision: Decision) -> None:
        """The name may be there already, and yet not be durable."""
        self._disk.link(f"{lineage.folder}/intent", f"{lineage.folder}/{decision}")

    def origin(self, view: View) -> Checkpoint | None:
        """What this view's lineage starts from, for all its ranks alike. None is step 0."""
        try:
            self.mark_rollback(view)
        except OSError as error:
            if not lacks_room(error):
                raise
            raise self._no_room("the rollback") from None
        try:
            while not self._stands(own := self._announce(view), view):
                self._disk.link(f"{own.folder}/intent", f"{own.folder}/void")
            if view.fresh and not any(each.claimed for each in self._look().of_job(view)):
                self._mark_decision(own, Decision(view.first_epoch, None))
        except OSError as error:
            if not lacks_room(error):
                raise
            origin = self._choose_origin(
                view
            )  # a full folder can be read, and each save tries again
            if not self._is_safe_unrecorded(view, origin):
                raise self._no_room("what this run starts from") from None
            return origin
        return own.origin

    def _is_safe_unrecorded(self, view: View, origin: Checkpoint | None) -> bool:
        """Whether the next run would begin there too, after any deletion that the manual allows."""
        found = self._look()
        ours = found.of_job(view)
        if origin is None:
            is_known = any(each.claimed or each.decisions for each in ours)
            return is_known or not (view.fresh and found.head())
        return any(
            each.number == origin.lineage or (each.origin == origin and found.holds_parent(each))
            for each in ours
        )

    def _look(self) -> Lineages:
        return Lineages(self._disk, self._shape, self._intents)

    def _look_afresh(self) -> Lineages:
        """For a new job, which no ledger tells of what other hosts have saved a moment ago."""
        self._disk.refresh("")
        head = (found := self._look()).head()
        # Any later one may have been claimed, and any of the head's job may have marked a rollback.
        first = found.order(head)[0] if head else 0
        for number in numbered(self._disk.names(""), "lineage-"):
            if number >= first:
                self._disk.refresh(f"lineage-{number}")
        found = self._look()
        for checkpoint in found.history(found.head()):
            if found.is_complete(checkpoint):
                break
            self._disk.refresh(folder_of(checkpoint))
        return found

    def _stands(self, own: Lineage, view: View) -> bool:
        """False if a live run has pruned its parent, so that all its ranks must choose again.

        Ranks look at different times, and may disagree. The first to say so decides for all.
        """
        is_held = self._hold_parent(own)
        if own.origin is None or of_this_job(view.restore, view):
            return True
        if (choice := self._disk.get(path := f"{own.folder}/choice")) is None:
            # With no other to choose, `read` says what is missing.
            stands = is_held or own.claimed or self._choose_origin(view) == own.origin
            self._disk.put(path, b"stands" if stands else b"void")
            choice = self._disk.get(path)
        return choice != b"void"

    def _announce(self, view: View) -> Lineage:
        """This view's lineage, whose intent the first rank to ask writes."""
        while True:
            if not (found := self._look()).of_job(view):
                found = self._look_afresh()
            self._check_not_behind(found, view)
            if own := found.begun_in(view.lineage, view):
                self._has_seen_job = True
                return own
            if self._has_seen_job and not found.of_job(view):
                raise self._unseen()  # a save under a bare mount point would look like success
            origin, folder = self._choose_origin(view), f"lineage-{found.next_number}"
            intent = Intent(view.ledger, view.lineage, self._shape, origin, view.first_epoch)
            self._disk.put(f"{folder}/intent", msgspec.msgpack.encode(intent))
            if own := self._look().begun_in(view.lineage, view):
                self._hold_parent(own)  # other ranks may come much later

    def _check_not_behind(self, found: Lineages, view: View) -> None:
        head, ours = found.head(), found.of_job(view)
        if head is None or not ours:
            return
        if head in ours:
            if head.epoch > view.lineage:
                raise Fenced("the job has been restarted since this rank began")
        elif found.order(head) > found.order(ours[0]):
            raise Unusable(
                f"a later run has taken over {self.root}; give each live run its own folder"
            )

    def _choose_origin(self, view: View) -> Checkpoint | None:
        found = self._look()
        if later := _later_than_planned(found, view):
            return found.before_any_break(later)
        if planned := of_this_job(view.restore, view):
            if lineage := found.begun_in(planned.lineage, view):
                if planned.lineage < view.rollback:
                    return self._rolled_back_to(found, lineage, planned.step)
                return loaded_for(found, lineage, planned.step)
            raise self._unseen()
        # Others may claim, save and prune between two listings, so ask until nothing has moved.
        before, now = None, (found.by_number, _start_of_job(found, view))
        while now != before:
            found = self._look()
            before, now = now, (found.by_number, _start_of_job(found, view))
        _, origin = now
        saved = self.last_saved
        if saved and saved.step and not (origin or _began_afresh(found, view, saved.lineage)):
            raise Unusable(
                f"an earlier job saved step {saved.step} in {self.root}, which now holds no "
                "checkpoint; check that it is mounted, or use `firstfault start --fresh`"
            )
        return origin

    def _rolled_back_to(self, found: Lineages, lineage: Lineage, step: int) -> Checkpoint:
        if named := found.at_step(lineage, step):
            return named
        raise Unusable(
            f"{self.root} no longer holds the checkpoint of step {step}; "
            "start the job again, which resumes from the latest, and roll it back to another"
        )

    def _hold_parent(self, own: Lineage) -> bool:
        """Links the files of a lineage's parent. False if one of its shards is gone."""
        if own.origin is None:
            return True
        copies, shards = self._look().copies(own.origin, own), range(self._shape.shards)
        for wanted in ([self._shard], shards):  # so ranks that start together share the work
            held = self._disk.names(own.parent)
            if missing := [shard for shard in wanted if f"shard-{shard}" not in held]:
                for copy in copies:
                    self._link_shards(copy, own.parent, missing)
        return set(shards) <= set(numbered(self._disk.names(own.parent), "shard-"))

    def _link_shards(self, copy: str, parent: str, shards: list[int]) -> None:
        """A shard is linked last and pruned first, so whoever holds it holds what came late."""
        kinds = "late-", "shared-", "next-"
        listed = self._disk.names(copy)
        late = [name for name in listed if name.startswith(kinds)]
        for shard in shards:
            if (slices := f"slices-{shard}") in listed:
                self._link_slices(f"{copy}/{slices}", f"{parent}/{slices}")
            for name in (*(name for name in late if name.endswith(f"-{shard}")), f"shard-{shard}"):
                with suppress(FileNotFoundError):
                    self._disk.link(f"{copy}/{name}", f"{parent}/{name}")

    def _link_slices(self, source: str, target: str) -> None:
        names = [name for name in self._disk.names(source) if not name.startswith(".")]
        with suppress(FileNotFoundError):  # the whole folder has gone, with its shard
            for name in set(names).difference(self._disk.names(target)):
                self._disk.link(f"{source}/{name}", f"{target}/{name}", syncs=False)
            if names:
                self._disk.sync(f"{target}/{names[0]}")

    def _no_room(self, what: str) -> Unusable:
        return Unusable(
            f"{self.root} has no room to record {what}; make some without deleting its checkpoint, "
            "and start the job again"
        )

    def _unseen(self) -> UnseenFolderError:
        return UnseenFolderError(
            f"this host does not see the job's files in the checkpoint folder {self.root}; "
            "check that the shared storage is mounted here"
        )


def loaded_for(found: Lineages, lineage: Lineage, step: int) -> Checkpoint | None:
    """By a restart whose plan names that step of that lineage."""
    own = Checkpoint(lineage.number, step)
    is_its_start = step <= first_step(lineage) and not found.is_complete(own)
    chosen = lineage.origin if is_its_start else own
    owner = found.by_number.get(chosen.lineage) if chosen else None
    return (
        found.before_any_break(chosen) if chosen and owner and owner.job == lineage.job else chosen
    )


def first_step(lineage: Lineage) -> int:
    return lineage.origin.step if lineage.origin else 0


def since_any_rollback(found: Lineages, view: View) -> list[Lineage]:
    return [lineage for lineage in found.of_job(view) if lineage.epoch >= view.rollback]


def of_this_job(checkpoint: Checkpoint | None, view: View) -> Checkpoint | None:
    """A job's first view names its ledger's last checkpoint, which may be in another folder."""
    return checkpoint if checkpoint and checkpoint.lineage >= view.first_epoch else None


def _later_than_planned(found: Lineages, view: View) -> Checkpoint | None:
    """Shards are listed before signatures, so whoever wrote one of them is seen."""
    if not view.ended or found.head() not in since_any_rollback(found, view):
        return None
    planned, ours = of_this_job(view.restore, view), {each.number for each in found.of_job(view)}
    for each in found.history(found.head()):
        if each.lineage not in ours or (planned and each.step <= planned.step):
            break
        writers = found.writers(each) if found.is_complete(each) else []
        if writers and all(generation < view.ended.get(host, 0) for host, generation in writers):
            return each
        if unseen := sorted(host for host, _ in writers if view.ended.get(host) == UNSEEN):
            raise Unusable(
                f"it holds a checkpoint of step {each.step}, which nobody had seen when this "
                f"restart was planned. {unseen[0]} was silent then, and may have saved it later. "
                "To resume from it, start the job again; `firstfault rollback` can then go back"
            )
    return None


def _began_afresh(found: Lineages, view: View, since: int) -> bool:
    """This job, or another of its ledger's after that epoch."""
    ours = (each for each in found.by_number.values() if each.job and each.job[0] == view.ledger)
    made = (decision for each in ours for decision in each.decisions)
    return view.fresh or any(each.checkpoint is None and each.epoch > since for each in made)


def _start_of_job(found: Lineages, view: View) -> Checkpoint | None:
    if first := next((lineage for lineage in found.of_job(view) if lineage.claimed), None):
        return first.origin
    # Its owner's copy may have been deleted since, and the job must not go back for that.
    loaded = (lineage.origin for lineage in found.of_job(view))
    return None if view.fresh else max(filter(None, [found.latest(), *loaded]), default=None)
