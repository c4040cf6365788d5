"""Runs a scenario on this machine, with the director and the one share in this process."""

import math
import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path

import uvloop

from firstfault.sim.history import History, Observation, Trouble
from firstfault.sim.processes.director import Director
from firstfault.sim.processes.keys import write_keys
from firstfault.sim.processes.layout import Layout
from firstfault.sim.processes.share import LOG_NAME, Share

WORK_FOLDER = "machine"  # in the output folder: the configuration, and every disk and log

Watcher = Callable[[Observation], None]


def run(layout: Layout, folder: Path, tls: bool = False, watch: Watcher | None = None) -> History:
    """`watch` sees each observation as it is made. Raises RunFailed, ConfigError or OSError."""
    history = History()

    def record(observation: Observation) -> None:
        history.add(observation)
        if watch:
            watch(observation)

    work = fresh_folder(folder)
    credentials = work / "credentials" if tls else None
    if credentials:
        write_keys(layout, credentials)
    share = play(layout, work, credentials, record, layout.scenario.duration_s)
    share.read_back()
    return history


def play(
    layout: Layout,
    work: Path,
    credentials: Path | None,
    record: Watcher,
    duration_s: float = math.inf,
) -> Share:
    """No process is left when this returns, or raises."""

    def observe(observation: Observation) -> None:
        record(observation)
        if isinstance(observation, Trouble):
            director.give_up(f"{observation.text}; see {work / LOG_NAME}")

    async def main() -> None:
        share.start()
        await director.run(1, duration_s)

    with Share(layout, 0, work, credentials, observe) as share:
        director = Director(layout.scenario, share.config, record)
        director.shares[0], share.upward = share.obey, partial(director.hear, 0)
        uvloop.run(main())
    return share


def fresh_folder(folder: Path) -> Path:
    """Replaces an earlier run's disks, but never a folder that no run made."""
    work = (folder / WORK_FOLDER).absolute()
    if (work / LOG_NAME).exists():
        shutil.rmtree(work)
    elif work.exists() and any(work.iterdir()):
        raise FileExistsError(f"{work} holds files that no run wrote; choose another folder")
    work.mkdir(parents=True, exist_ok=True)
    (work / LOG_NAME).touch()
    return work
