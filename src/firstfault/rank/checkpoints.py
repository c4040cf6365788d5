"""The checkpoint store's rules, whatever it is stored on.

1. The store remembers the highest view that anyone has shown it, and refuses writers that this
   view has replaced.
2. A shard is written once, and a save succeeds only if the store then holds exactly its data.
   So a zombie that writes before the store has heard of its end can at worst cost one
   checkpoint, which is never reported complete.
"""

from abc import ABC, abstractmethod

from msgspec import Struct

from firstfault.job.view import Checkpoint, View
from firstfault.rank.fence import Sender, outdated


class Learn(Struct, frozen=True):
    """Shows the store a view, so that it fences before the next checkpoint is due."""

    view: View


class Save(Struct, frozen=True):
    view: View  # the writer's latest
    sender: Sender
    replica: int
    checkpoint: Checkpoint
    shard: int
    data: bytes


class Load(Struct, frozen=True):
    view: View
    checkpoint: Checkpoint
    shard: int


Request = Learn | Save | Load


class Reply(Struct, frozen=True):
    request: Request
    data: bytes = b""
    error: str = ""


class CheckpointStore(ABC):
    def __init__(self) -> None:
        self.refused = 0

    def handle(self, request: Request) -> Reply:
        view = self._highest(request.view)
        if isinstance(request, Save):
            if reason := outdated(view, request.replica, request.sender.generation):
                self.refused += 1
                return Reply(request, error=reason)
            self._write_once(request.checkpoint, request.shard, request.data)
            if self._read(request.checkpoint, request.shard) != request.data:
                taken = f"shard {request.shard} of {request.checkpoint} already holds other data"
                return Reply(request, error=taken)
        elif isinstance(request, Load):
            data = self._read(request.checkpoint, request.shard)
            if data is None:
                missing = f"shard {request.shard} of {request.checkpoint} is missing or damaged"
                return Reply(request, error=missing)
            return Reply(request, data)
        return Reply(request)

    @abstractmethod
    def _highest(self, view: View) -> View:
        """Remembers this view, and returns the highest one remembered."""

    @abstractmethod
    def _write_once(self, checkpoint: Checkpoint, shard: int, data: bytes) -> None: ...

    @abstractmethod
    def _read(self, checkpoint: Checkpoint, shard: int) -> bytes | None: ...


class MemoryStore(CheckpointStore):
    def __init__(self) -> None:
        super().__init__()
        self._view = View()
        self._shards: dict[tuple[Checkpoint, int], bytes] = {}

    def _highest(self, view: View) -> View:
        if view.number > self._view.number:
            self._view = view
        return self._view

    def _write_once(self, checkpoint: Checkpoint, shard: int, data: bytes) -> None:
        self._shards.setdefault((checkpoint, shard), data)

    def _read(self, checkpoint: Checkpoint, shard: int) -> bytes | None:
        return self._shards.get((checkpoint, shard))
