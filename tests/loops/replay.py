"""The oracle: one process that trains a recipe in plain PyTorch, on the batches that a job used.

At each step it runs every member's passes in turn, averages their gradients, and keeps the lowest
member's buffers, as DDP does. `test_generated.py` holds it against real DDP.

A sum of floats depends on its order, and an optimizer can make much of that. So the job's gradient
must equal the replay's to within rounding, and the replay then goes on with the job's. That lets
everything else be compared bit for bit, on every rank at every step, with no tolerance to tune.

A rollback makes the history a tree. Every state that any rank trained from must be one of its nodes.
"""

import math
from collections import defaultdict
from typing import NamedTuple

import torch

from tests.loops.parts import Parts, Sum, draw_from, open_file, own_source

ROUNDING = 4  # units in the last place, of the sum of the members' magnitudes


class Wrong(AssertionError):
    pass


class Node(NamedTuple):
    """The job between two steps."""

    root: int  # the replica whose first weights it began with
    path: tuple  # for each step so far, every shard's note of it
    states: tuple  # each shard's fingerprint
    is_last: bool = False

    @property
    def number(self):
        return len(self.path)


class Replica:
    """All shards of the model, at one node."""

    def __init__(self, recipe, root, seeds):
        self.recipe, self._seeds = recipe, seeds
        self.shards = [Parts(recipe, shard, root) for shard in range(recipe.shards)]
        self._sources, self._epochs = {}, {}
        self.node = Node(root, (), self._states())

    def step(self, notes):
        recipe, number, shards = self.recipe, self.node.number, self.shards
        for parts in shards:
            parts.begin_epoch(recipe.epoch_of(number))
            parts.begin_step() if recipe.manual else parts.zero_grad(really=True)
        self._reduce(notes)
        _together(parts.after_reduce(number) for parts in shards)
        for parts in shards if not recipe.manual else ():
            parts.update(number)
        if not (recipe.leaves_by == "break in block" and number + 1 == recipe.leaves_at):
            _together(parts.after_block(number, notes[0].shared_loss) for parts in shards)
        leaves = shards[0].is_done(number + 1)
        if not leaves and number + 1 == recipe.epoch_end(recipe.epoch_of(number)):
            for parts in shards:
                parts.end_epoch()
        path, is_last = (*self.node.path, notes), leaves or number + 1 == recipe.steps
        self.node = Node(self.node.root, path, self._states(), is_last)

    def _states(self):
        return tuple(parts.fingerprint() for parts in self.shards)

    def _reduce(self, notes):
        models = [parts.model for parts in self.shards]
        carried = [parts.gradients() for parts in self.shards]
        buffers, kept = [_buffers(model) for model in models], None
        own, losses = [], []
        for member, batch in sorted(notes[0].batches.items()):
            for model, gradients, found in zip(models, carried, buffers, strict=True):
                _set_gradients(model, gradients)
                _set_buffers(model, found)
            seed = self._seed(member, batch)
            losses += _together(parts.backward(batch, seed) for parts in self.shards)
            own.append([parts.gradients() for parts in self.shards])
            kept = kept or [_buffers(model) for model in models]
        for shard, (model, note) in enumerate(zip(models, notes, strict=True)):
            _check_mean(model, [member[shard] for member in own], note)
            _set_gradients(model, note.gradients)
            _set_buffers(model, kept[shard])
        mean, shared = sum(losses) / len(losses), notes[0].shared_loss
        if shared is not None and not math.isclose(shared, mean, rel_tol=1e-5):
            raise Wrong(f"step {notes[0].number} shared a loss of {shared}, not {mean}")

    def _seed(self, member, batch):
        if self.recipe.data.startswith("own"):
            source = self._sources.setdefault(member, own_source(self.recipe, member))
            epoch = self.recipe.epoch_of(self.node.number)
            if self.recipe.opens_files and self._epochs.get(member) != epoch:
                open_file(source, member, epoch)
            self._epochs[member] = epoch
            return draw_from(source)
        return self._seeds[batch]


class Replay:
    def __init__(self, recipe, notes):
        self._recipe = recipe
        self._seeds = {note.batch: note.seed for note in notes if note.kind == "forward"}
        roots = range(5 if recipe.seeded_by_replica else 1)
        replicas = [Replica(recipe, root, self._seeds) for root in reversed(roots)]
        self._replica = replicas[-1]
        self.nodes = [replica.node for replica in replicas]
        self._decided = defaultdict(dict)  # by node, lineage and batches, and then by shard
        for note in notes:
            if note.kind == "decided":
                self._follow(note)

    def find(self, note, state):
        """The latest node at which that rank's state is right."""
        candidates = [node for node in reversed(self.nodes) if node.number == note.number]
        who = f"shard {note.shard} of replica {note.replica}, after {note.number} steps,"
        for node in candidates:
            if node.states[note.shard] == state:
                return node
        if not candidates:
            raise Wrong(f"{who} is past all steps that any rank decided")
        raise Wrong(f"{who} holds {difference(state, candidates[0].states[note.shard])}")

    def _follow(self, note):
        node = self.find(note, note.before)
        if node.is_last:
            raise Wrong(f"replica {note.replica} trained on after step {node.number}")
        if getattr(note, "epoch", None) not in (None, self._recipe.epoch_of(note.number)):
            raise Wrong(f"replica {note.replica} took step {note.number} in epoch {note.epoch}")
        # A step that is run again after a rollback may add its gradients up in another order.
        lineage = getattr(note, "lineage", None)
        shards = self._decided[id(node), lineage, tuple(sorted(note.batches.items()))]
        if twin := shards.get(note.shard):
            if _bits(twin.gradients) != _bits(note.gradients):
                raise Wrong(f"twins got different gradients at step {note.number}")
            return
        shards[note.shard] = note
        if len(shards) == self._recipe.shards:
            if self._replica.node is not node:
                self._replica = Replica(self._recipe, node.root, self._seeds)
                for earlier in node.path:
                    self._replica.step(earlier)
            self._replica.step(tuple(shards[shard] for shard in sorted(shards)))
            self.nodes.append(self._replica.node)


def difference(found, right):
    paths = [path for path in {**right, **found} if found.get(path) != right.get(path)]
    first = paths[0]
    return f"{len(paths)} wrong values: {first} is {found.get(first)}, not {right.get(first)}"


def _together(shards):
    """Runs a replica's ranks side by side, and returns what each returns."""
    shards, answer = list(shards), None
    while True:
        requests, results = [], []
        for shard in shards:
            try:
                requests.append(shard.send(None if answer is None else answer.clone()))
            except StopIteration as stop:
                results.append(stop.value)
        if results:
            assert not requests
            return results
        if isinstance(requests[0], Sum):
            answer = requests[0].tensor + requests[1].tensor
        else:
            answer = requests[requests[0].source].tensor


def _check_mean(model, members, note):
    where = f"at step {note.number}, with the batches {note.batches},"
    wanted = {name for gradients in members for name in gradients}
    if odd := wanted ^ note.gradients.keys():
        raise Wrong(f"{where} {min(odd)} has {'no' if min(odd) in wanted else 'a'} gradient")
    for name, found in note.gradients.items():
        own = [gradients[name] for gradients in members if name in gradients]
        if _layout(found) != _layout(own[0]):
            raise Wrong(f"{where} {name}'s gradient is {_layout(found)}, not {_layout(own[0])}")
        wide = torch.complex128 if found.is_complex() else torch.float64
        mean = sum(each.to(wide).to_dense() for each in own) / len(members)
        size = sum(each.to(wide).abs().to_dense() for each in own) / len(members)
        if found.is_sparse:  # a row may be listed several times
            size = sum(each._values().abs().nan_to_num(0).sum(0) for each in own).expand_as(mean)
        limits, finite = torch.finfo(found.dtype), mean.isfinite()
        found = found.to(wide).to_dense()
        is_near = (found - mean).abs() <= ROUNDING * limits.eps * size + limits.tiny
        if not torch.equal(found.isfinite(), finite) or not is_near[finite].all():
            off = (found - mean).abs().max() / mean.abs().max()
            raise Wrong(f"{where} {name}'s gradient is off by {off:.2g} of its largest value")


def _layout(tensor):
    if tensor.is_sparse:
        return tensor.dtype, "sparse"
    sizes = zip(tensor.shape, tensor.stride(), strict=True)
    return tensor.dtype, [stride for size, stride in sizes if size > 1]


def _bits(gradients):
    return {name: repr(gradient.to_dense().tolist()) for name, gradient in gradients.items()}


def _set_gradients(model, gradients):
    for name, parameter in model.named_parameters():
        parameter.grad = gradients[name].clone() if name in gradients else None


def _buffers(model):
    return {name: buffer.clone() for name, buffer in model.named_buffers()}


def _set_buffers(model, buffers):
    for name, buffer in model.named_buffers():
        if buffer.shape != buffers[name].shape:
            buffer.data = torch.empty_like(buffers[name])
        buffer.copy_(buffers[name])
