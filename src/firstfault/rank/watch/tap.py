"""Lets a check see the tensors of each operation. While none does, that costs one look-up."""

from collections.abc import Callable, Mapping
from typing import Any, Protocol


class Tap(Protocol):
    def operate(
        self, name: str, group: Any, given: Mapping[str, Any], run: Callable[[], Any]
    ) -> Any:
        """`given` has the operator's arguments by name. Returns what `run` does."""

    def start_coalescing(self) -> None: ...
    def end_coalescing(self, work: Any) -> None: ...
    def waited(self, awaited: Any) -> None: ...
    def replayed(self) -> None:
        """A CUDA graph has run operations that no hook sees."""


current: Tap | None = None
