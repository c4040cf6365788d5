"""Looks in the job's checkpoint folder for the coordinators, when its writers cannot tell them."""

import asyncio
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from firstfault import tasks
from firstfault.agent.core.contract import LookInFolder
from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Shape, Unusable


class FolderLooks:
    """One at a time, so a mount that hangs costs one thread. Other hosts are asked as well."""

    def __init__(self, on_found: Callable[[View, Checkpoint, int], None]) -> None:
        self._on_found = on_found
        self._thread = threading.Thread()

    def begin(self, look: LookInFolder) -> None:
        loop = asyncio.get_running_loop()

        def run() -> None:
            shape = Shape(look.job.tp, look.job.pp)
            with suppress(OSError, Unusable):
                folder = Folder(Disk(Path(os.fsdecode(look.path))), shape, shard=0)
                if found := folder.latest_complete(look.view):
                    tell = partial(self._on_found, look.view, found, folder.path_hash)
                    with suppress(RuntimeError):  # the agent has closed its loop
                        loop.call_soon_threadsafe(tell)

        if not self._thread.is_alive():
            with suppress(OSError):  # it will be asked again
                self._thread = tasks.start_thread("checkpoints", run)
