"""The witness of a restarted job's update, which no gradient shows.

Twins get the same bits from the same mean gradient. So beside a checkpoint, its writers keep the
next step's mean, and digests of what the script made of it. A restarted job applies that mean in
place of its own, and must make the same. No batch is repeated, so this holds in an unverified loop
too, and needs no allowance for noise.

A rerun may be of another script, so it applies its own mean. It reports what it makes of that, if
the two means are equal.
"""

from collections import ChainMap
from typing import Any

import msgspec
import torch
from msgspec import Struct
from msgspec.structs import replace

from firstfault.torch import skeleton
from firstfault.torch.checkpoints.contents import Contents, Index
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checkpoints.slices import Slice
from firstfault.torch.checks import checksums
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests, snapshot
from firstfault.torch.state.randomness import Randomness
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport import reports
from firstfault.torch.transport.averaging import Average, Offer
from firstfault.torch.transport.runtime import Runtime

FORMAT = 1
MOMENTS = 3  # as `reduce()` returns, at the block's end, and at the next top


class Update(Struct, kw_only=True):
    """The header of a snapshot of the mean gradients, sums, buffers and random state."""

    format: int = FORMAT
    loop: int
    step: int
    layout: int | None
    counts: dict[int, bool]  # for each replica whose batch was used, whether its gradient was
    shared: dict[str, float]
    batches: dict[int, tuple[int, ...]] = {}  # each replica's part of the global batches
    digests: list[dict[str, bytes]] = []  # of the shared state at each moment, by path


class Updates:
    def __init__(self, runtime: Runtime, point: CommitPoint, checkpoints: Checkpoints) -> None:
        self._runtime, self._point, self._checkpoints = runtime, point, checkpoints
        self._expected: tuple[Update, Any] | None = None  # with its tensors, until it is decided
        self._compared: Update | None = None
        self._their_mean: dict[int, torch.Tensor] = {}  # for a rerun, until it has its own
        self._kept: Slice | None = None
        self._digests: list[dict[str, bytes]] = []
        self._is_rerun = checkpoints.is_rerun
        course = point.course
        if course.step < course.total and (found := checkpoints.update_after_origin(course.step)):
            self._expect(*found)

    @property
    def can_apply(self) -> bool:
        """Not if it would leave out a batch of a bare loader, which could not be read again."""
        if self._expected is None or self._is_rerun:
            return False
        return self._runtime.replica in self._expected[0].counts or not self._point.state.own.bare

    def in_place_of(self, average: Average, members: tuple[int, ...], all_can: bool) -> Average:
        """The mean to apply. A replica that had no part in a kept one is left out of it again."""
        expected, self._expected = self._expected, None
        if expected is None or expected[0].step != self._point.course.step:
            return average
        update, (gradients, sums, buffers, randomness) = expected
        offered = set(members) - average.report.left_out
        if self._is_rerun:
            self._compared, self._their_mean = update, gradients
        if not (all_can and update.counts.keys() <= offered):
            return average
        if update.layout != average.report.layout:
            raise _untracked(f"step {update.step} has gradients of other shapes than before")
        if self._point.dealer:
            self._point.dealer.recall(update.batches)
        if self._runtime.first_size == 1:  # no twin has kept its update from drawing
            Randomness(*randomness).restore(self._point.state.devices())

        as_then = replace(
            average.report,
            left_out=frozenset(members).difference(update.counts),
            spoiled=frozenset(replica for replica, counts in update.counts.items() if not counts),
            metrics=reports.weighted(update.shared, {}),
            other_metrics={},
        )
        ours, self._compared, self._point.withheld = _buffers(average.offer), update, None
        return average._replace(
            report=as_then,
            gradients=gradients,
            sums=sums,
            buffers=[
                (ours[name], each)
                for name, each in buffers.items()
                if name in ours and ours[name].shape == each.shape
            ],
        )

    def reduced(self, average: Average, members: tuple[int, ...]) -> None:
        """The script's tensors now hold that mean."""
        point, self._kept, self._digests = self._point, None, []
        theirs, self._their_mean = self._their_mean, {}
        is_saved = self._checkpoints.has_a_slice(point.course.step)
        is_saved &= self._is_rerun or not self._compared  # a mean is applied again only once
        if not (is_saved or self._compared):
            return
        gradients = {
            index: skeleton.local(each.grad).detach()
            for index, each in enumerate(average.offer.parameters)
            if each.grad is not None
        }
        with point.whole_state():
            if self._is_rerun and self._compared and not _are_equal(gradients, theirs):
                self._compared = None
            if is_saved and not (point.withheld or point.state.passes_change_weights):
                self._keep(average, members, gradients)
        self.look()

    def look(self) -> None:
        """At each moment of a step that counts."""
        if not (self._kept or self._compared):
            return self._checkpoints.note_update(None)
        with self._point.whole_state():
            tree = self._tree()
            hashed = _share_of(tree, self._kept) if self._kept and not self._compared else tree
            self._digests.append(digests.by_path(hashed, _hash_each) if hashed else {})
        if self._compared:
            self._compare(self._compared, tree)
        if self._kept and len(self._digests) == MOMENTS:
            kept, self._kept = self._kept, None
            kept.note = msgspec.msgpack.encode(self._digests)
            self._checkpoints.note_update(kept)
        return None

    def _expect(self, found: Snapshot, notes: list[bytes]) -> None:
        course, fields = self._point.course, msgspec.msgpack.decode(found.manifest.header)
        if fields["format"] == FORMAT and fields["loop"] == course.loop:
            moments = zip(*map(msgspec.msgpack.decode, notes), strict=True)
            fields["digests"] = [dict(ChainMap(*shares)) for shares in moments]
            self._expected = msgspec.convert(fields, Update), found.tree()

    def _keep(self, average: Average, members: tuple[int, ...], gradients: Any) -> None:
        offer, course, dealer = average.offer, self._point.course, self._point.dealer
        report = average.report
        update = Update(
            loop=course.loop,
            step=course.step,
            layout=report.layout,
            counts={each: report.counts(each) for each in members if each not in report.left_out},
            shared=average.metrics(),
            batches={each: dealer.batches_of(each) for each in members} if dealer else {},
        )
        constants = {name for name, (_, changes) in offer.unsaved.items() if not changes}
        buffers = {name: each for name, each in _buffers(offer).items() if name not in constants}
        randomness = Randomness.now(self._point.state.devices())
        tree = gradients, list(offer.sums), buffers, tuple(randomness)
        manifest, tensors = Snapshot.of(tree, msgspec.msgpack.encode(update))
        contents = Contents(snapshot.dense([gradients]), set(), Index(manifest), tensors)
        self._kept = self._checkpoints.slice_of_update(contents, members)

    def _tree(self) -> dict[str, Any]:
        """With no twin, nothing has kept a script from counting its own losses or seconds."""
        (state := self._point.state).reshard()
        is_alone = self._runtime.first_size == 1
        return {"parameters": state.parameters()} if is_alone else state.without_buffers()

    def _compare(self, update: Update, tree: dict[str, Any]) -> None:
        """A load may change a plain value's form. One that the update reads shows in a tensor."""
        differing = list(map(digests.differing, zip(update.digests, self._digests, strict=False)))
        than = "in the run that saved the checkpoint"
        reformed = set(differing[0]) - snapshot.dense(tree).keys()
        if set(differing[-1]) - reformed:
            paths, self._compared = digests.in_words(differing[-1], tree), None
            differs = f"step {update.step} gives another update than {than}, in {paths}"
            if not self._is_rerun:
                raise _untracked(differs)
            self._runtime.say(f"{differs}; that is expected only if the script has changed")
        elif len(differing) == MOMENTS:
            self._compared = None
            if self._runtime.sender.rank == 0:
                self._runtime.say(f"step {update.step} gives the same update as {than}")
            if self._runtime.driver.writes_checkpoints and not self._is_rerun:
                self._checkpoints.drop_update()  # that mean may be what the job had failed of


def _are_equal(ours: dict[int, torch.Tensor], theirs: dict[int, torch.Tensor]) -> bool:
    ours_by_path, by_path = snapshot.dense(ours), snapshot.dense(theirs)
    is_alike = ours_by_path.keys() == by_path.keys()
    return is_alike and all(each.cpu().equal(by_path[at]) for at, each in ours_by_path.items())


def _share_of(tree: object, part: Slice) -> dict[str, Any]:
    """The leaves that this writer hashes. The first takes all that are no tensors."""
    leaves, tensors = dict(skeleton.leaves(tree)), snapshot.dense(tree)
    by_size = sorted(tensors, key=lambda path: (tensors[path].nbytes, path))
    places = {path: at % len(part.writers) for at, path in enumerate(by_size)}
    return {path: leaf for path, leaf in leaves.items() if places.get(path, 0) == part.place}


def _hash_each(tensors: list[torch.Tensor]) -> list[bytes]:
    """Whatever their layouts, which a load does not restore."""
    return checksums.finish([checksums.begin([each.contiguous()])[0] for each in tensors])


def _buffers(offer: Offer) -> dict[int | str, Any]:
    return {**dict(enumerate(offer.buffers)), **{n: each for n, (each, _) in offer.unsaved.items()}}


def _untracked(differs: str) -> RefusalError:
    return RefusalError(
        f"after the restart from a checkpoint, {differs}, so the script holds state that it does "
        "not track, such as a counter or a limit; give that to job.track, or work it out from "
        "step.number. Run the job again to go on from that checkpoint"
    )
