"""Removes the folders that earlier jobs, or this job's earlier lineages, have left.

A process may wake long after it was replaced, so it must tell those from its successors'.
"""

import shutil
import time
from contextlib import suppress
from pathlib import Path

import psutil


def remove_earlier(own: Path) -> None:
    """Those beside `own`. Each name is a ledger, and then epochs, with hyphens between them.

    Two ledgers have no order. So another's folder goes if it has not changed since this process
    began, by the storage's own clock.
    """
    own.mkdir(parents=True, exist_ok=True)
    own.touch()
    began_s = own.stat().st_mtime - (time.time() - psutil.Process().create_time())
    ledger, *epochs = own.name.split("-")
    for other in list(own.parent.iterdir()):
        its_ledger, *its_epochs = other.name.split("-")
        with suppress(OSError, ValueError):  # a twin has removed it, or it is no job's
            if its_ledger == ledger:
                is_earlier = [*map(int, its_epochs)] < [*map(int, epochs)]
            else:
                is_earlier = other.stat().st_mtime < began_s
            if is_earlier:
                shutil.rmtree(other, ignore_errors=True)
