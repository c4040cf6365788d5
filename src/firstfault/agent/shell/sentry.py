"""Runs the stand-in for as long as the agent is alive and stalled.

From other hosts, a stalled agent looks like a frozen host. Only a second process here can tell
them apart. This file runs as a script beside each agent, so it imports little. Its standard input
is a socket on which the agent beats, and which brings the socket that probes arrive at. It ends
with the agent, and so lets go of that port.

Load that starves the agent would starve this process too, so it has real-time priority where that
is allowed, and the stand-in inherits it. Its pages stay in memory.
"""

import ctypes
import os
import select
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

BEAT_S = 0.25
STALLED_S = 1.5
VIGIL_FILE = "vigil"  # in the run folder: when it last missed the agent, and for how long it had
_MCL_CURRENT = 1  # from sys/mman.h


def missed_s(run: Path, since_s: float) -> float:
    """For how long it ran with no beat, in the latest such spell, if that lasted past this time."""
    try:
        at_s, for_s = map(float, (run / VIGIL_FILE).read_text().split())
    except (OSError, ValueError):
        return 0.0
    return for_s if at_s > since_s else 0.0


def outrank_the_job() -> None:
    """The lowest real-time priority, which still comes before every ordinary process."""
    with suppress(PermissionError):  # `doctor` says so
        os.sched_setscheduler(
            0, os.SCHED_RR, os.sched_param(os.sched_get_priority_min(os.SCHED_RR))
        )


def _note(run: Path, for_s: float) -> None:
    with suppress(OSError):
        (run / f"{VIGIL_FILE}.new").write_text(f"{time.monotonic()} {for_s}")
        os.replace(run / f"{VIGIL_FILE}.new", run / VIGIL_FILE)


def _wait_out_a_stall(agent: socket.socket, run: Path, command: list[str], probes: int) -> None:
    """Time for which this process did not run either is the whole host's, and does not count."""
    stand_in, for_s, looked_at_s = None, 0.0, time.monotonic()
    while not select.select([agent], [], [], BEAT_S)[0]:
        now_s = time.monotonic()
        for_s, looked_at_s = for_s + min(now_s - looked_at_s, 2 * BEAT_S), now_s
        if for_s >= STALLED_S:
            _note(run, for_s)
            with suppress(OSError):
                stand_in = stand_in or subprocess.Popen(
                    [*command, str(probes)], stdin=subprocess.DEVNULL, pass_fds=[probes]
                )
    if stand_in:
        stand_in.kill()
        stand_in.wait()


def _watch(run: Path, command: list[str]) -> None:
    ctypes.CDLL(None).mlockall(_MCL_CURRENT)
    agent = socket.socket(fileno=sys.stdin.fileno())
    beats, probes, _, _ = socket.recv_fds(agent, 1, 1)
    while beats:
        _wait_out_a_stall(agent, run, command, probes[0])
        beats = agent.recv(4096)


if __name__ == "__main__":
    _watch(Path(sys.argv[1]), sys.argv[2:])
