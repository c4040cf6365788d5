"""Looks in the job's checkpoint folder for the coordinators, when its writers cannot tell them."""

import asyncio
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from firstfault import tasks
from firstfault.agent.core.contract import LookInFolder
from firstfault.agent.shell.users import User
from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Shape, Unusable


class FolderLooks:
    """One at a time, so a mount that hangs costs one thread. Other hosts are asked as well."""

    def __init__(
        self,
        on_found: Callable[[View, Checkpoint | None, int, float], None],
        user: User | None = None,
    ) -> None:
        """`on_found` is also given the folder's hash, and how long the look took.

        A host that cannot tell gives no answer, so that a plan waits for another's.
        """
        self._on_found, self._user = on_found, user
        self._thread = threading.Thread()

    def begin(self, look: LookInFolder) -> None:
        loop = asyncio.get_running_loop()

        def run() -> None:
            shape, began_s = Shape(look.job.tp, look.job.pp), time.monotonic()
            folder = Folder(Disk(Path(os.fsdecode(look.path))), shape, shard=0)
            try:
                if self._user:  # a file server may deny root
                    self._user.open_files_as()
                folder.root.stat()
                folder.check_seen(look.view)
                folder.mark_rollback(look.view)
                found = folder.latest_complete(look.view, marks=True)
            except (OSError, Unusable):
                return
            took_s = time.monotonic() - began_s
            with suppress(RuntimeError):  # the agent has closed its loop
                loop.call_soon_threadsafe(
                    self._on_found, look.view, found, folder.path_hash, took_s
                )

        if not self._thread.is_alive():
            with suppress(OSError):  # it will be asked again
                self._thread = tasks.start_thread("checkpoints", run)
