"""Clusters of real processes on loopback, of either ledger, with real data directories."""

import asyncio
import importlib.util
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from experiments.etcd.ledgers import BuiltinLedger, EtcdLedger, Ledger, decide, read

ROOT = Path(__file__).parents[2]
START_S = 60.0


def etcd_is_missing() -> str:
    if shutil.which("etcd") and importlib.util.find_spec("aetcd"):
        return ""
    return "needs etcd and its client: apt-get install etcd-server, and pip install aetcd"


class Cluster:
    client: type[Ledger]

    def __init__(self, folder: Path, size: int) -> None:
        self.folder, self.names = folder, [f"c{index}" for index in range(size)]
        self._reserved = ExitStack()
        self.peer_ports = {name: self._reserve() for name in self.names}
        self.client_ports = {name: self._reserve() for name in self.names}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.members: dict[str, Ledger] = {}

    async def __aenter__(self) -> Self:
        self.members = {name: self.client(name, self.client_ports[name]) for name in self.names}
        try:
            self.start(*self.names)
            await self.until_serving(*self.names)
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self.kill(*self.processes)
        self._reserved.close()
        for member in self.members.values():
            await member.close()

    def command(self, name: str) -> list[str]:
        raise NotImplementedError

    async def line_up(self) -> list[str]:
        """The members, starting with the one whose loss costs most."""
        return self.names

    def start(self, *names: str) -> None:
        for name in names:
            with (self.folder / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    self.command(name), stdout=log, stderr=log, cwd=ROOT
                )

    async def until_serving(self, *names: str) -> None:
        async with asyncio.timeout(START_S):
            await asyncio.gather(*(read(self.members[name]) for name in names))

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def freeze(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)

    def back_up(self, name: str) -> None:
        shutil.copytree(self.folder / name, self.folder / f"{name}.old")

    def roll_back(self, name: str) -> None:
        shutil.rmtree(self.folder / name)
        (self.folder / f"{name}.old").rename(self.folder / name)

    def _reserve(self) -> int:
        sock = self._reserved.enter_context(socket.socket())
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        return sock.getsockname()[1]


class Builtin(Cluster):
    client = BuiltinLedger

    def command(self, name: str) -> list[str]:
        members = [f"{member}={port}" for member, port in self.peer_ports.items()]
        data, port = str(self.folder / name), str(self.client_ports[name])
        return [sys.executable, "-m", "experiments.etcd.member", name, data, port, *members]


class Etcd(Cluster):
    client = EtcdLedger
    flags: tuple[str, ...] = ()

    def command(self, name: str) -> list[str]:
        urls = {member: f"http://127.0.0.1:{port}" for member, port in self.peer_ports.items()}
        client_url = f"http://127.0.0.1:{self.client_ports[name]}"
        return [
            "etcd",
            f"--name={name}",
            f"--data-dir={self.folder / name}",
            f"--listen-peer-urls={urls[name]}",
            f"--initial-advertise-peer-urls={urls[name]}",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--initial-cluster={','.join(f'{member}={url}' for member, url in urls.items())}",
            f"--quota-backend-bytes={8 << 30}",
            *self.flags,
        ]

    async def line_up(self) -> list[str]:
        leader = (await self.members[self.names[0]].client.status()).leader
        return sorted(self.names, key=lambda name: name != leader.name)


class TunedEtcd(Etcd):
    """A tenth of the default election time-out, which only a quiet local network allows."""

    flags = ("--heartbeat-interval=10", "--election-timeout=100")


async def old_disk(cluster: Cluster, *, all_return: bool, wait_s: float) -> bytes | None:
    """Two of three members commit "first" in slot 1. One of them then returns with an older disk.

    Returns what a proposal of "second" for that slot is told, or None if it waits.
    """
    keeper, forgetter, laggard = await cluster.line_up()
    members = cluster.members
    await decide([members[keeper]], 0, b"common")
    await cluster.until_serving(*cluster.names)
    cluster.freeze(forgetter)
    cluster.back_up(forgetter)
    cluster.processes[forgetter].send_signal(signal.SIGCONT)
    cluster.kill(laggard)
    await decide([members[keeper]], 1, b"first")
    cluster.kill(keeper, forgetter)
    cluster.roll_back(forgetter)
    cluster.start(*cluster.names if all_return else (forgetter, laggard))
    try:
        return await asyncio.wait_for(decide([members[laggard]], 1, b"second"), wait_s)
    except TimeoutError:
        return None
