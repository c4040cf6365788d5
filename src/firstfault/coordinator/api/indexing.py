"""Keeps the index for text searches up to date. A search reads whatever is not indexed yet.

The work is done in a process of its own, on idle cores, so it holds up no query and no verdict.
"""

import asyncio
import os
import sys
from asyncio.subprocess import DEVNULL, PIPE
from contextlib import suppress
from pathlib import Path
from typing import cast

import structlog

from firstfault.store.reader import EvidenceReader

LOOK_EVERY_S = 0.5
RETRY_S = 60.0
LEAST_BYTES = 256 << 10  # with less to read, a search is quicker than starting the process
SEGMENTS_AT_ONCE = 32

_log = structlog.get_logger()


async def keep_indexed(reader: EvidenceReader) -> None:
    while True:
        waiting = reader.unindexed()
        if sum(waiting.values()) < LEAST_BYTES:
            await asyncio.sleep(LOOK_EVERY_S)
            continue
        try:
            await index(reader, list(waiting)[:SEGMENTS_AT_ONCE])
        except (OSError, EOFError, ValueError) as error:
            _log.warning("searches for text go without an index", cause=str(error))
            await asyncio.sleep(RETRY_S)


async def index(reader: EvidenceReader, segments: list[Path]) -> None:
    command = sys.executable, "-P", "-m", "firstfault.store.indexer", *map(str, segments)
    process = await asyncio.create_subprocess_exec(*command, stdin=DEVNULL, stdout=PIPE)
    try:
        with suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, process.pid, 19)
            os.sched_setscheduler(process.pid, os.SCHED_IDLE, os.sched_param(0))
        for path in segments:
            line = await cast(asyncio.StreamReader, process.stdout).readuntil()
            reader.add_wording(path, bytes.fromhex(line.decode()))
    finally:
        with suppress(ProcessLookupError):
            process.kill()
    await process.wait()
