"""What the table's scripts share. They leave files, which the two launchers must agree on."""

import os
import resource
import signal
import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path

RANK, WORLD = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
LIFE = int(os.environ["TORCHELASTIC_RESTART_COUNT"])
OTHERS = [rank for rank in range(WORLD) if rank != RANK]
FILES, NOTES = Path(sys.argv[1], "files"), Path(sys.argv[1], "notes")  # notes are not compared

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
(NOTES / f"pid-{LIFE}-{RANK}-{os.getpid()}").touch()


def seconds(count):
    return timedelta(seconds=count)


def leave(name):
    (FILES / f"{name} by rank {RANK} in life {LIFE}").touch()


def wait_until(condition):
    while not condition():
        time.sleep(0.02)


def meet(point="ready"):
    """A barrier that needs no process group."""
    (NOTES / f"{point}-{LIFE}-{RANK}").touch()
    wait_until(lambda: len(list(NOTES.glob(f"{point}-{LIFE}-*"))) == WORLD)


def outlive(*ranks):
    for rank in ranks:
        (note,) = NOTES.glob(f"pid-{LIFE}-{rank}-*")
        wait_until(lambda note=note: not Path("/proc", note.name.rpartition("-")[2]).exists())


def stay():
    wait_until(lambda: False)


def note_signals(then=lambda: os._exit(0)):
    def handle(number, _):
        leave(signal.Signals(number).name)
        then()

    for name in ("SIGTERM", "SIGINT", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGUSR2"):
        signal.signal(signal.Signals[name], handle)


def start_child(**options):
    """It leaves a file if it is still running once the launcher has exited."""
    work = 'until [ -e "$0" ]; do sleep 0.05; done; touch "$1"'
    paths = NOTES / "over", FILES / f"a child of rank {RANK} outlived the launcher"
    child = subprocess.Popen(["sh", "-c", work, *paths], **options)
    (NOTES / f"child-{child.pid}").touch()


def train(steps=3, group=None):
    import torch

    for _ in range(steps):
        torch.distributed.all_reduce(torch.ones(1), group=group)
