"""Real coordinators on loopback, each started as an operator would start it."""

import os
import signal
import socket
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Self

import psutil

from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.wire.credentials import write_credentials


class LocalCluster:
    def __init__(
        self,
        folder: Path,
        coordinators: int,
        gateways: int,
        hosts: Sequence[str],
        tables: Mapping[str, Any] | None = None,
    ) -> None:
        """Writes the configuration, with any further `tables`, and the hosts' credentials."""
        self.folder, self.path = folder, folder / "firstfault.toml"
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._reserved = ExitStack()
        listed = [
            {
                "name": f"c{index}",
                "port": self._reserve(),
                "api_port": self._reserve(),
                "urgent_ports": [self._reserve() for _ in range(gateways)],
                "bulk_ports": [self._reserve() for _ in range(gateways)],
            }
            for index in range(coordinators)
        ]
        data = {"credentials": "credentials", "coordinator": listed, **(tables or {})}
        self.path.write_text(dump_toml(data))
        self.config = load_config(self.path)
        addresses = {table.name: table.host for table in self.config.coordinators}
        write_credentials(folder / "credentials", addresses, hosts)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self._processes):
            self.kill(name)
        self._reserved.close()

    def start(self, *names: str) -> None:
        for name in names or self.config.names:
            command = [
                "-m",
                "firstfault",
                "coordinator",
                "--config",
                str(self.path),
                "--name",
                name,
            ]
            with (self.folder / f"{name}.log").open("ab") as log:
                self._processes[name] = subprocess.Popen(
                    [sys.executable, *command], stdout=log, stderr=log, process_group=0
                )

    def signal(self, name: str, signum: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self._processes[name].pid, signum)

    def kill(self, name: str) -> None:
        self.signal(name, signal.SIGKILL)
        self._processes.pop(name).wait()

    def processes(self, name: str) -> list[psutil.Process]:
        """The deciding process, then its fronts, its gateways, its keeper and its API."""
        parent = psutil.Process(self._processes[name].pid)
        return [parent, *parent.children()]

    def complaints(self) -> list[str]:
        """The last of what each coordinator logged that was not routine."""
        found = []
        for name in self.config.names:
            lines = (self.folder / f"{name}.log").read_text(errors="replace").splitlines()
            found += [f"{name}: {line}" for line in lines if " level=info " not in line][-5:]
        return found

    def _reserve(self) -> int:
        """A port that stays bound but not listening, so that no outgoing connection takes it."""
        sock = self._reserved.enter_context(socket.socket())
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        return int(sock.getsockname()[1])
