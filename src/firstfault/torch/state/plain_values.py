"""A state less its tensors' bytes, for a process that holds the same tensors already."""

import msgspec

from firstfault.torch import skeleton
from firstfault.torch.state import snapshot
from firstfault.torch.state.tracked import State


def encode(state: State) -> bytes | None:
    """None if a tensor lies where no path leads."""
    bones, tensors = skeleton.split(tree := state.tree())
    paths = {skeleton.identity(each): path for path, each in snapshot.dense(tree).items()}
    found = [paths.get(skeleton.identity(each)) for each in tensors]
    return None if None in found else msgspec.msgpack.encode((bones, found))


def load(state: State, data: bytes) -> None:
    bones, paths = msgspec.msgpack.decode(data, type=tuple[bytes, list[str]])
    tensors, held = snapshot.dense(tree := state.tree()), state.given.held()
    state.take(skeleton.rebuild(bones, [tensors[path] for path in paths], like=tree))
    state.given.put_back(held)
