"""What belongs to one replica, such as its place in its data.

It goes to every twin with each gradient. So it outlives its replica, is exactly as of the last
batch that counted, and is in any twin's checkpoint.
"""

from collections.abc import Sequence
from typing import Any

import torch

from firstfault.torch import digests, skeleton, snapshot
from firstfault.torch.refusal import RefusalError

MAX_BYTES = 16 << 20  # every twin gets a copy at every step


class Own:
    def __init__(self, objects: Sequence[Any]) -> None:
        self.objects = objects
        self.first = b""

    def begin(self) -> None:
        """Not at `track`, since asking a loader for its state may start it."""
        try:
            self.first = self.dump()
            if self.first:
                snapshot.unpack(self.first)  # must fail now if at all, and not in a recovery
        except skeleton.NotPlainError as error:
            raise RefusalError(f"an object in own= cannot be copied: {error}") from None

    def dump(self) -> bytes:
        data = snapshot.pack(self.states()) if self.objects else b""
        if len(data) > MAX_BYTES:
            raise RefusalError(
                f"the objects in own= hold {len(data)} bytes, and at most {MAX_BYTES} can go with "
                "each step; keep a position in the data there, and not the data"
            )
        return data

    def states(self) -> list[Any]:
        return [
            each.get_state() if isinstance(each, torch.Generator) else each.state_dict()
            for each in self.objects
        ]

    def restore(self, data: bytes) -> None:
        """Loads only what differs, since a load may disturb an iterator that the script holds."""
        if not (data and self.objects):
            return
        saved = snapshot.unpack(data)
        if len(saved) != len(self.objects):
            raise ValueError(f"it holds {len(saved)} objects for own=, not {len(self.objects)}")
        for each, now, wanted in zip(self.objects, self.states(), saved, strict=True):
            if digests.of_tree([now]) != digests.of_tree([wanted]):
                _load(each, wanted)


def _load(each: Any, state: Any) -> None:
    if isinstance(each, torch.Generator):
        each.set_state(state)
        return
    # A stateful DataLoader answers a load by dropping its iterator, which the script still reads
    # from. So that iterator is made the new one.
    is_loader = isinstance(each, torch.utils.data.DataLoader)
    held = (
        each._iterator if is_loader and not vars(each).get("_initial_iter_for_state_dict") else None
    )
    each.load_state_dict(state)
    if held is not None and each._iterator is None:
        fresh = iter(each)
        held.__dict__, fresh.__dict__ = fresh.__dict__, held.__dict__
        each._iterator = held
