"""Keeps a copy of each file that a rehearsed script is about to replace, for `run` to put back."""

import os
import sys
import threading
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import Any

import torch

from firstfault.rank.rehearsal import BEGAN, Scratch


class Originals:
    def __init__(self, scratch: Scratch, run_folder: Path) -> None:
        self._scratch, self._ours = scratch, (scratch.folder.parent, run_folder)
        self._thread = threading.local()

    def watch(self) -> None:
        """Python announces what it opens. `torch.save` and safetensors open files natively."""
        self._scratch.is_first(BEGAN)
        sys.addaudithook(self._on_event)
        self._keep_before(torch.serialization, "_open_zipfile_writer", argument=0)
        if safetensors := sys.modules.get("safetensors.torch"):
            self._keep_before(safetensors, "serialize_file", argument=1)

    def _keep_before(self, module: Any, name: str, argument: int) -> None:
        @wraps(plain := getattr(module, name))
        def write(*arguments: Any, **options: Any) -> Any:
            self._keep(arguments[argument])
            return plain(*arguments, **options)

        setattr(module, name, write)

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open":
            if arguments[2] & (os.O_WRONLY | os.O_TRUNC) and not arguments[2] & os.O_APPEND:
                self._keep(arguments[0])
        elif event == "os.rename":
            self._keep(*arguments[0::2])
            self._keep(*arguments[1::2])
        elif event == "os.remove":
            self._keep(*arguments)

    def _keep(self, name: object, folder: int = -1) -> None:
        if not isinstance(name, str | bytes | os.PathLike) or vars(self._thread):
            return
        self._thread.is_copying = True
        try:
            with suppress(FileNotFoundError, NotADirectoryError):
                start = f"/proc/self/fd/{folder}" if folder >= 0 else ""
                path = Path(os.path.realpath(os.path.join(start, os.fsdecode(name))))
                if not any(map(path.is_relative_to, self._ours)):
                    self._scratch.keep_original(path)
        finally:
            del self._thread.is_copying
