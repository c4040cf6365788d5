"""Copies the kernel's new records to `agent.kernel_log`, so that no rank needs privileges."""

import asyncio
import logging
import signal
from logging.handlers import RotatingFileHandler
from pathlib import Path

from firstfault.agent.shell.follow import follow
from firstfault.config.cluster import load_config

DEVICE = Path("/dev/kmsg")
MAX_BYTES = 16 << 20


def run(config_path: Path) -> None:
    DEVICE.open("rb").close()  # `follow` would wait for a missing one
    asyncio.run(copy(DEVICE, load_config(config_path).agent.kernel_log))


async def copy(device: Path, target: Path) -> None:
    file = RotatingFileHandler(target, maxBytes=MAX_BYTES, backupCount=1, encoding="utf-8")

    def write(lines: list[str], epoch: int | None) -> None:
        for line in lines:
            file.emit(logging.makeLogRecord({"msg": line}))

    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    log = follow(device, write, None)
    await stop.wait()
    log.close()
    file.close()
