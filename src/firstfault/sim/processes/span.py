"""A scenario that spans machines. Each runs its own share, started by its own command.

The first machine also directs. The others link to it over TLS, hear of faults, and send back
the moments that triggers wait for. Each keeps its own history, on the director's clock, and the
histories are merged afterwards.
"""

import asyncio
import math
import time
from collections.abc import Collection, Sequence
from functools import partial
from pathlib import Path

import uvloop
from msgspec.structs import replace

from firstfault.sim import history as seen
from firstfault.sim.processes import control
from firstfault.sim.processes.director import END_LIMIT_S, START_LIMIT_S, Director, RunFailed
from firstfault.sim.processes.fabric import LIMITS
from firstfault.sim.processes.keys import machine_peer
from firstfault.sim.processes.layout import Layout
from firstfault.sim.processes.run import WORK_FOLDER, fresh_folder
from firstfault.sim.processes.share import Share
from firstfault.wire.frames import frame
from firstfault.wire.network import Allowed, Connection, Network

SYNC_S = 1.0
MAX_UNSENT_BYTES = 4 << 20  # of cues, while the director cannot be reached
ROUND_TRIP_DECAY = 1.1  # an old measurement of the offset slowly loses out, as clocks drift


def run_share(
    layout: Layout, machine: int, out: Path, data: Path, credentials: Path, resume: bool
) -> None:
    """With `resume`, the share goes on from the disks that a real power loss left it."""
    if resume and machine == 0:
        raise ValueError("the first machine directs the run, and cannot resume it")
    work = (data / WORK_FOLDER).absolute() if resume else fresh_folder(data)
    for folder in (work, out):
        folder.mkdir(parents=True, exist_ok=True)
    with seen.Journal(out / seen.FILE_NAME, resume) as journal:
        if resume:
            for observation in _power_loss(journal.earlier, layout.hosts_of[machine]):
                journal.add(observation)
        with Share(layout, machine, work, credentials, journal.add) as share:
            network = Network(machine_peer(machine), credentials)
            uvloop.run(_direct(share, network, journal) if machine == 0 else _obey(share, network))
        share.read_back()


def merge(layout: Layout, folders: Sequence[Path], disturbed: Collection[int]) -> seen.History:
    """`disturbed` machines really failed, or were cut off, so their hosts may be blamed."""
    paths = sorted({path for folder in folders for path in folder.rglob(seen.FILE_NAME)})
    if not paths:
        raise ValueError(f"there is no {seen.FILE_NAME} under {', '.join(map(str, folders))}")
    history, found = seen.History(), set[seen.Receipt]()
    shares: dict[int, Path] = {}
    ended: set[int] = set()
    for path in paths:
        share = seen.History.load(path)
        for machine in {placed.machine for placed in share.of(seen.Placed)}:
            if shares.setdefault(machine, path) != path:
                raise ValueError(f"{shares[machine]} and {path} both hold machine {machine}")
            if share.of(seen.Finished):
                ended.add(machine)
        for each in share:
            if isinstance(each, seen.ReadBack):  # stores hold much the same, in gigabytes
                each = replace(each, batches=tuple(set(each.batches) - found))
                found.update(each.batches)
            history.add(each)
    for machine in disturbed:
        history.add(seen.Disturbed(history.zero_s, tuple(layout.hosts_of[machine])))
    for machine in sorted(set(range(len(layout.machines))).difference(ended, disturbed)):
        what = "stops before the run's end" if machine in shares else "is missing"
        history.add(seen.Trouble(history.zero_s, f"the history of machine {machine} {what}"))
    return history


def _power_loss(earlier: seen.History, hosts: Sequence[str]) -> list[seen.Observation]:
    at_s = max((observation.at_s for observation in earlier), default=math.inf)
    ended = (seen.Exited(at_s, s.host, s.ranks, s.generation) for s in earlier.of(seen.Started))
    return [seen.Disturbed(at_s if at_s < math.inf else 0.0, tuple(hosts)), *ended]


async def _direct(share: Share, network: Network, journal: seen.Journal) -> None:
    director = Director(share.scenario, share.config, journal.add)
    director.shares[0], share.upward = share.obey, partial(director.hear, 0)
    numbers = {machine_peer(machine): machine for machine in range(1, len(share.layout.machines))}
    joined: dict[int, Connection] = {}

    def tell(connection: Connection, directive: control.Directive) -> None:
        connection.send(frame(directive))

    def receive(connection: Connection, message: control.ToDirector) -> None:
        if (machine := numbers.get(connection.peer)) is None:
            connection.refuse("it is not one of this run's machines")
        elif not isinstance(message, control.Sync):
            director.hear(machine, message)
        else:
            connection.send(frame(control.Sync(message.asked_s, time.monotonic())))
            if joined.get(machine) is not connection:  # only now does it know the time
                joined[machine], director.shares[machine] = connection, partial(tell, connection)
                for directive in director.script:
                    tell(connection, directive)

    def left(connection: Connection) -> None:
        if joined.get(machine := numbers.get(connection.peer, 0)) is connection:
            del joined[machine], director.shares[machine]

    accepts = Allowed(control.ToDirector, LIMITS)
    await network.listen(share.layout.control_address, {"host": accepts}, receive, on_close=left)
    share.start()
    await director.run(len(share.layout.machines), share.scenario.duration_s)


async def _obey(share: Share, network: Network) -> None:
    best_round_trip_s, heard_at_s = math.inf, time.monotonic()

    def receive(message: control.FromDirector) -> None:
        nonlocal best_round_trip_s, heard_at_s
        heard_at_s = now_s = time.monotonic()
        if isinstance(message, control.Directive):
            share.obey(message)
        elif now_s - message.asked_s < (best_round_trip_s := best_round_trip_s * ROUND_TRIP_DECAY):
            best_round_trip_s = now_s - message.asked_s
            share.offset_s = message.answered_s - (message.asked_s + now_s) / 2

    def sync() -> None:
        if link.connected:
            link.send(frame(control.Sync(time.monotonic())))

    def send(message: control.Cue | control.Done) -> None:
        link.send(frame(message))

    link = network.link(
        share.layout.control_address, machine_peer(0), control.FromDirector, receive, sync,
        limits=LIMITS, backlog_bytes=MAX_UNSENT_BYTES,
    )  # fmt: skip
    share.upward = send
    share.start()
    while not share.finished.is_set():
        await asyncio.sleep(SYNC_S)
        sync()
        if time.monotonic() > heard_at_s + max(START_LIMIT_S, END_LIMIT_S):
            raise RunFailed(f"the first machine, {link.address}, is out of reach: {link.trouble}")
