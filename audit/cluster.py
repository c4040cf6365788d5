"""Starts, signals and ends real coordinators and agents.

A cluster has loopback addresses of its own, so a restart finds its ports free. Each process gets
its own copy of the configuration, in which other parties' ports are those of the proxy.
"""

import contextlib
import ctypes
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil

from audit.proxy import Network
from audit.shapes import Shape, table

FIRSTFAULT = str(Path(sys.executable).with_name("firstfault"))
TRAIN = Path(__file__).resolve().parent.parent / "examples" / "train.py"
PR_SET_CHILD_SUBREAPER = 36
PORTS = ("port", "api_port", "urgent_port", "bulk_port")

OWN_GPU = {"FIRSTFAULT_GPU": "0000:3b:00.0"}  # as the fatal records name it


class Cluster:
    def __init__(self, shape: Shape, folder: Path) -> None:
        # Ranks outlive a killed agent. This keeps them our descendants, to be seen and ended.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.shape, self.folder = shape, folder
        self.coordinators = [f"c{n}" for n in range(shape.coordinators)]
        self.hosts = shape.hosts + shape.spare_hosts
        self._net = f"127.{64 + secrets.randbelow(128)}.{secrets.randbelow(256)}"
        self._address = f"{self._net}.1"
        self.network = Network(self._address)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        with contextlib.ExitStack() as held:
            self._ports = {
                name: {key: self._reserve(held) for key in PORTS} for name in self.coordinators
            }
            for name in self.coordinators + self.hosts:
                (folder / name).mkdir()
                (folder / name / "firstfault.toml").write_text(self._config(name))
        for host in self.hosts:
            self.kernel_log(host).touch()

    def _reserve(self, held: contextlib.ExitStack) -> int:
        listener = held.enter_context(socket.create_server((self._address, 0)))
        return listener.getsockname()[1]

    def _config(self, reader: str) -> str:
        parts = []
        for name in self.coordinators:
            port, api_port, urgent, bulk = (self._ports[name][key] for key in PORTS)
            if name != reader:
                link = self.network.link
                port, urgent, bulk = (link(reader, name, p) for p in (port, urgent, bulk))
            ports = {"port": port, "api_port": api_port}
            ports |= {"urgent_ports": [urgent], "bulk_ports": [bulk]}
            values = {"name": name, "host": self._address, "data": str(self.disk(name)), **ports}
            parts.append(table("[[coordinator]]", values))
        checkpoints = str(self.folder / "checkpoints")
        train = [str(TRAIN), "--checkpoints", checkpoints, "--steps", "1000000", "--pause", "0.15"]
        tables = self.shape.tables() | {
            "network.addresses": {h: f"{self._net}.{n}" for n, h in enumerate(self.hosts, 2)},
            "agent": {
                "command": [sys.executable, "-u", *train],
                "data": str(self.folder / "agents"),
                "kernel_log": str(self.kernel_log(reader)),
            },
        }
        return "\n".join(parts + [table(f"[{name}]", keys) for name, keys in tables.items()])

    def url(self, name: str) -> str:
        return f"http://{self._address}:{self._ports[name]['api_port']}"

    def disk(self, name: str) -> Path:
        return self.folder / name / "data"

    def kernel_log(self, host: str) -> Path:
        return self.folder / host / "kernel.log"

    def log(self, host: str, lines: list[str]) -> None:
        """One write, so that lines from two threads do not mix."""
        with self.kernel_log(host).open("ab", buffering=0) as file:
            file.write("".join(line + "\n" for line in lines).encode())

    def start(self, name: str) -> None:
        role = ["coordinator", "--name"] if name in self.coordinators else ["agent", "--host"]
        config = self.folder / name / "firstfault.toml"
        with (self.folder / name / "output.log").open("ab") as output:
            self._processes[name] = subprocess.Popen(
                [FIRSTFAULT, *role, name, "--config", str(config)],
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

    def kill(self, name: str) -> None:
        self.send(name, signal.SIGKILL)
        process = self._processes.pop(name)
        process.wait()
        with contextlib.suppress(ChildProcessError):
            while True:  # Its helpers must be gone before anything touches its disk.
                os.waitpid(-process.pid, 0)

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
