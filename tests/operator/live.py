"""A small site of real processes under `firstfault up`, worked as an operator would."""

import json
import subprocess
import sys
from contextlib import suppress

import psutil

from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import load_config
from tests.operator.staged import run, until

SCENARIO = """
[job]
tp = 1
pp = 2
dp = 3
ranks_per_host = 1
hosts = 6
spares = 2
coordinators = 3

[timing]
step_s = 0.2
resync_s = 0.3
"""
XID_79 = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus.\n"


class Site:
    def __init__(self, folder, stack, scenario=SCENARIO):
        self.folder, self.stack, self.started = folder, stack, []
        self.path = folder / "machine" / "cluster.toml"
        (folder / "small.toml").write_text(scenario)
        self._come_up()
        self.config = load_config(self.path)
        self.wait_for(condition="training")

    def _come_up(self):
        port = free_ports(100)
        self.up = self.spawn("up", self.folder / "small.toml", "--dir", self.folder, "--port", port)
        until(lambda: self.path.exists() or self.up.poll() is not None)
        assert self.up.poll() is None

    def spawn(self, *arguments):
        process = subprocess.Popen([sys.executable, "-m", "firstfault", *map(str, arguments)])
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        self.started.append(process)
        return process

    def __call__(self, command, code=0):
        result = run(*command.split(), "-c", self.path)
        assert result.exit_code == code, result.output
        return result.output

    def confirmed(self, command):
        """The first answer that a majority confirms. On a busy machine, one may come without."""
        return until(lambda: [said] if "no majority" not in (said := self(command)) else [])[0]

    def read(self, command):
        result = run(*command.split(), "-c", self.path, "--json")
        return json.loads(result.stdout) if result.stdout else {}

    def wait_for(self, **wanted):
        return until(lambda: wanted.items() <= (now := self.read("status")).items() and now)

    def wait_for_steps(self):
        step = self.wait_for(condition="training")["step"]
        until(lambda: self.read("status").get("step", 0) > step + 1)

    def break_gpu(self, host):
        with (self.path.parent / "hosts" / host / "kernel.log").open("a") as log:
            log.write(XID_79)

    def listeners(self):
        """Port -> process, among the processes that this test started."""
        found = {}
        for root in (psutil.Process(one.pid) for one in self.started if one.poll() is None):
            for process in (root, *root.children(recursive=True)):
                with suppress(psutil.NoSuchProcess):
                    sockets = process.net_connections("tcp")
                    found |= {s.laddr.port: process for s in sockets if s.status == "LISTEN"}
        return found

    def kill_coordinator(self, *names):
        """All at once, since the rest soon cover for one that is down alone."""
        tables, listeners = list(map(self.config.coordinator, names)), self.listeners()
        for table in tables:
            listeners[table.port].kill()
        ports = {port for t in tables for port in (t.api_port, *t.urgent_ports, *t.bulk_ports)}
        until(lambda: not ports & self.listeners().keys())

    def start_coordinator(self, name):
        self.spawn("coordinator", "--config", self.path, "--name", name)
