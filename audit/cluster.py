"""Starts, signals and ends real coordinators and agents.

A cluster has loopback addresses of its own, so a restart finds its ports free. Each process gets
its own copy of the configuration, in which other parties' ports are those of the proxy. The ledger
gives all parties one address for a newcomer, so a cluster whose coordinators change has no proxy.

A coordinator's process is called by its name, and any later process of that name as in `c0+2`.
"""

import contextlib
import ctypes
import functools
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import psutil

from audit.proxy import Network
from audit.shapes import Shape, table

FIRSTFAULT = str(Path(sys.executable).with_name("firstfault"))
TRAIN = Path(__file__).resolve().parent.parent / "examples" / "train.py"
UNCHANGED = Path(__file__).resolve().with_name("unchanged.py")
COUNTING = UNCHANGED.with_name("counting.py")
PR_SET_CHILD_SUBREAPER = 36
PORTS = ("port", "api_port", "urgent_port", "bulk_port")

OWN_GPU = {"FIRSTFAULT_GPU": "0000:3b:00.0"}  # as the fatal records name it


def name_of(node: str) -> str:
    return node.partition("+")[0]


class Cluster:
    def __init__(self, shape: Shape, folder: Path) -> None:
        # Ranks outlive a killed agent. This keeps them our descendants, to be seen and ended.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.shape, self.folder = shape, folder
        self.coordinators = [f"c{n}" for n in range(shape.coordinators)]
        self.hosts = shape.hosts + shape.spare_hosts
        self._net = f"127.{64 + secrets.randbelow(128)}.{secrets.randbelow(256)}"
        self._address = f"{self._net}.1"
        self._addresses: dict[str, str] = {}
        self.network = Network(self._address)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._listing = threading.Lock()
        # Below the ports that the kernel gives out. The store listens on every address.
        self._master_port = 20_000 + 8 * secrets.randbelow(1000)
        with contextlib.ExitStack() as held:
            self._ports = {
                name: {key: self._reserve(held) for key in PORTS} for name in self.coordinators
            }
            for name in self.coordinators + self.hosts:
                (folder / name).mkdir()
                self._write_file(name, self.coordinators)
        for host in self.hosts:
            self.kernel_log(host).touch()

    def install(self, name: str) -> str:
        """Makes room for a new process, whose file lists it beside the other members."""
        count = sum(name_of(node) == name for node in self._ports)
        node = f"{name}+{count + 1}" if count else name
        # On an address of its own, it cannot take the ports of one that is down.
        self._addresses[node] = f"{self._net}.{100 + len(self._ports)}"
        self._ports[node] = self._ports["c0"]
        (self.folder / node).mkdir()
        self._write_file(node, self._with(node))
        return node

    def enlist(self, node: str, is_member: bool) -> None:
        with self._listing:
            self.coordinators = [each for each in self._with(node) if is_member or each != node]

    def copy_file(self) -> None:
        for name in self.coordinators + self.hosts:
            self._write_file(name, self.coordinators)

    def location(self, node: str) -> dict[str, Any]:
        port, api_port, urgent, bulk = (self._ports[node][key] for key in PORTS)
        ports = {"port": port, "api_port": api_port, "urgent_ports": [urgent], "bulk_ports": [bulk]}
        return {"host": self._addresses.get(node, self._address), **ports}

    def _with(self, node: str) -> list[str]:
        return list({name_of(each): each for each in (*self.coordinators, node)}.values())

    def _write_file(self, reader: str, nodes: list[str]) -> None:
        draft = self.folder / reader / "draft.toml"
        draft.write_text(self._config(reader, nodes))
        draft.replace(draft.with_name("firstfault.toml"))

    def _reserve(self, held: contextlib.ExitStack) -> int:
        listener = held.enter_context(socket.create_server((self._address, 0)))
        return listener.getsockname()[1]

    def _config(self, reader: str, nodes: list[str]) -> str:
        parts = []
        for node in nodes:
            values = {"name": name_of(node), "data": str(self.disk(node)), **self.location(node)}
            if node != reader and not self.shape.changes:
                link = functools.partial(self.network.link, reader, node)
                values["port"] = link(values["port"])
                values |= {key: [link(*values[key])] for key in ("urgent_ports", "bulk_ports")}
            parts.append(table("[[coordinator]]", values))
        checkpoints = str(self.folder / "checkpoints")
        train = [str(TRAIN), "--checkpoints", checkpoints, "--steps", "1000000", "--pause", "0.15"]
        if self.shape.script == "unchanged":
            train = [str(UNCHANGED), checkpoints]
        elif self.shape.script == "counting":
            train = [str(COUNTING), checkpoints, str(self.shape.global_batches)]
        tables = self.shape.tables() | {
            "network.addresses": {h: f"{self._net}.{n}" for n, h in enumerate(self.hosts, 2)},
            "agent": {
                "command": [sys.executable, "-u", *train],
                "data": str(self.folder / "agents"),
                "master_port": self._master_port,
                "kernel_log": str(self.kernel_log(reader)),
            },
        }
        return "\n".join(parts + [table(f"[{name}]", keys) for name, keys in tables.items()])

    def url(self, name: str) -> str:
        return "http://{host}:{api_port}".format(**self.location(name))

    def disk(self, name: str) -> Path:
        return self.folder / name / "data"

    def kernel_log(self, host: str) -> Path:
        return self.folder / host / "kernel.log"

    def log(self, host: str, lines: list[str]) -> None:
        """One write, so that lines from two threads do not mix."""
        with self.kernel_log(host).open("ab", buffering=0) as file:
            file.write("".join(line + "\n" for line in lines).encode())

    def start(self, name: str) -> None:
        role = ["coordinator", "--name"] if name in self._ports else ["agent", "--host"]
        config = self.folder / name / "firstfault.toml"
        with (self.folder / name / "output.log").open("ab") as output:
            self._processes[name] = subprocess.Popen(
                [FIRSTFAULT, *role, name_of(name), "--config", str(config)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, "AUDIT_HOST": name, "OMP_NUM_THREADS": "1", **OWN_GPU},
                start_new_session=True,
            )

    def send(self, name: str, number: signal.Signals) -> None:
        """Signals a coordinator's processes, or an agent without its ranks."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._processes[name].pid, number)

    def send_host(self, host: str, number: signal.Signals) -> None:
        """Signals an agent and its stand-in, without its ranks."""
        for child in psutil.Process(self._processes[host].pid).children():
            with contextlib.suppress(psutil.Error, ProcessLookupError):
                if any(part.endswith("stand-in.pid") for part in child.cmdline()):
                    os.killpg(child.pid, number)
        self.send(host, number)

    def kill(self, name: str) -> None:
        self.send(name, signal.SIGKILL)
        process = self._processes.pop(name)
        process.wait()
        with contextlib.suppress(ChildProcessError):
            while True:  # Its helpers must be gone before anything touches its disk.
                os.waitpid(-process.pid, 0)

    def connects(self, name: str) -> bool:
        """Waits until this process has a connection for each coordinator, or has ended."""
        with contextlib.suppress(KeyError, psutil.Error):
            process = psutil.Process(self._processes[name].pid)
            while True:
                links = [c for c in process.net_connections("tcp") if c.status == "ESTABLISHED"]
                if len({link.raddr for link in links}) >= len(self.coordinators):
                    return True
                time.sleep(0.1)
        return False

    def exited(self) -> dict[str, int]:
        """The processes that have ended though nobody killed them."""
        codes = {name: process.poll() for name, process in list(self._processes.items())}
        return {n: code for n, code in codes.items() if code not in (None, -signal.SIGKILL)}

    def close(self) -> None:
        shared: set[Path] = set()
        while family := psutil.Process().children(recursive=True):
            for process in family:
                with contextlib.suppress(psutil.Error):
                    paths = (Path(area.path) for area in process.memory_maps())
                    shared |= {p.parent for p in paths if p.match("/dev/shm/firstfault-*/*")}
                with contextlib.suppress(psutil.Error):
                    process.kill()
            psutil.wait_procs(family, timeout=1)
        for folder in shared:
            shutil.rmtree(folder, ignore_errors=True)
        self.network.close()
