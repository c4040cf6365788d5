"""A small site of real coordinators, agents and PyTorch ranks, seen only from outside.

It is set up and asked as an operator would, by the command line and the HTTP API. Whether the job
trains is taken from the ranks' own notes, never from what a coordinator says of it.
"""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import httpx
import psutil

from firstfault.agent.shell.setup import Paths
from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.job.view import MASTER_PORTS
from firstfault.report.models import STALE_HEADER
from tests.site.networks import Loopback, TwoNetworks

EXAMPLES = Path(__file__).parents[2] / "examples"
FIRSTFAULT = [sys.executable, "-m", "firstfault"]
PATIENCE_S = 150
COORDINATORS = 3
TIMING = {"step_s": 0.3, "collective_timeout_s": 10, "resync_s": 20}

XID_79 = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."
OWN_GPU = {"FIRSTFAULT_GPU": "0000:3b:00.0"}  # what every rank says, so that record convicts
HANG = "time.sleep(3600)"


class Begun(NamedTuple):
    """A rank's note that it has begun a step."""

    at_s: float
    host: str
    rank: int
    pid: int
    step: int


class Site:
    """One rank a host, on h0, h1 and so on. The spares are s0, s1 and so on."""

    def __init__(self, folder, *, dp=3, pp=2, spares=2, elastic=True, cuts=False):
        self.folder, self.pp, self.elastic = folder, pp, elastic
        self.hosts = [f"h{i}" for i in range(dp * pp)]
        self.spares = [f"s{i}" for i in range(spares)]
        self.agents, self._started, self.agent_options = {}, [], ()
        self.network = (TwoNetworks if cuts else Loopback)(self.hosts + self.spares, COORDINATORS)
        self._caller = ThreadPoolExecutor(1, initializer=self.network.enter)
        self._began_s = time.monotonic()

    # Setting up and taking down

    def configure(self, timing=None, policy=None, agent=None):
        if self.elastic:
            example = ["train.py", "--checkpoints", self.folder / "checkpoints", "--pause", 0.25]
        else:
            example = ["unchanged_pipeline.py", "--stages", self.pp]
        command = [sys.executable, "-P", Path(__file__).with_name("trainee.py")]
        command += [EXAMPLES / example[0], *example[1:], "--steps", 10**6]
        self.command(
            *("init", "--hosts", ",".join(self.hosts), "--pp", self.pp, "--ranks-per-host", 1),
            *("--coordinators", ",".join(self.network.coordinators)),
            *(("--spares", ",".join(self.spares)) if self.spares else ()),
            *(("--elastic",) if self.elastic else ("--max-full-restarts", 3)),
            *("--", *command),
        )
        tables = tomllib.loads((self.folder / "firstfault.toml").read_text())
        tables["timing"] = TIMING | (timing or {})
        tables["policy"] |= policy or {}
        tables["network"] = {"addresses": self.network.training}
        tables["hooks"] = {"drain": ["sh", "-c", 'echo "$1" >> "$0"', str(self.folder / "drained")]}
        # PyTorch's store listens on every address, so a range of loopback does not keep it apart.
        tables["agent"] |= {"master_port": free_ports(MASTER_PORTS)} | (agent or {})
        (self.folder / "firstfault.toml").write_text(dump_toml(tables))
        for host in self.hosts + self.spares:
            own = tables | {"agent": tables["agent"] | {"kernel_log": f"{host}.kmsg"}}
            (self.folder / f"{host}.toml").write_text(dump_toml(own))
            (self.folder / f"{host}.kmsg").touch()
        for name in ("steps", "drained"):
            (self.folder / name).touch()
        (self.folder / "requests").mkdir()
        credentials = self.folder / "credentials"
        token = (credentials / "tokens/operator.token").read_text().strip()
        self._http = httpx.Client(
            base_url=f"https://{self.network.coordinators[0]}:7401",
            verify=ssl.create_default_context(cafile=credentials / "ca.pem"),
            headers={"Authorization": f"Bearer {token}"},
            timeout=PATIENCE_S,
            limits=httpx.Limits(keepalive_expiry=1),  # well before the server drops it
            trust_env=False,
        )

    def start(self):
        for i in range(COORDINATORS):
            self._spawn(f"c{i}", None, "coordinator", "--name", f"c{i}")
        self.until("c0 is in a quorum", self._is_healthy)
        for host in self.hosts + self.spares:
            self.start_agent(host)

    def start_agent(self, host):
        options = ("-c", f"{host}.toml", "--host", host, *self.agent_options)
        self.agents[host] = self._spawn(host, host, "agent", *options)

    def close(self):
        self.kill_hosts()
        for process in self._started:
            process.wait()
        for host in self.agents:  # a killed agent leaves its shared memory behind
            paths = Paths.of(load_config(self.folder / f"{host}.toml"), host)
            shutil.rmtree(paths.run, ignore_errors=True)
        self._caller.shutdown()
        self.network.close()

    def _spawn(self, name, host, *arguments):
        marks = {"SITE_FOLDER": str(self.folder), "SITE_HOST": name}
        with (self.folder / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                [*self.network.prefix(host), *FIRSTFAULT, *arguments],
                cwd=self.folder,
                env=os.environ | marks | OWN_GPU | {"GLOO_SOCKET_IFNAME": self.network.interface},
                stdout=log,
                stderr=log,
                start_new_session=True,  # Linux may share the CPU by sessions, and ranks have theirs
            )
        self._started.append(process)
        return process

    def _is_healthy(self):
        with suppress(httpx.TransportError):
            return self._request("/healthz").is_success

    def processes(self, *hosts):
        """Those that this site started. Ranks outlive their agents, so they are found by a mark."""
        psutil.process_iter.cache_clear()  # or else it skips a pid that has been used again
        return [
            process
            for process in psutil.process_iter(["environ"])
            if (marks := process.info["environ"] or {}).get("SITE_FOLDER") == str(self.folder)
            and (not hosts or marks.get("SITE_HOST") in hosts)
        ]

    @staticmethod
    def _signal(processes, number):
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    # Faults

    def request(self, who, statement):
        """See trainee.py."""
        (self.folder / "request").write_text(statement)
        (self.folder / "request").rename(self.folder / "requests" / who)

    def has_obeyed(self, who):
        return not (self.folder / "requests" / who).exists()

    def log_kernel(self, host, *lines):
        with (self.folder / f"{host}.kmsg").open("a") as log:
            log.writelines(line + "\n" for line in lines)

    def kill_rank(self, host):
        os.kill(next(b.pid for b in reversed(self.begun()) if b.host == host), signal.SIGKILL)

    def kill_agent(self, host, stand_in=True):
        children = [] if stand_in else psutil.Process(self.agents[host].pid).children()
        self._signal([each for each in children if each.name() == "sh"], signal.SIGKILL)
        self.agents[host].kill()
        self.agents[host].wait()

    def kill_hosts(self, *hosts):
        """As by a loss of power: no process lives to tell of another's end."""
        while processes := self.processes(*hosts):
            self._signal(processes, signal.SIGSTOP)
            self._signal(processes, signal.SIGKILL)

    def signal_host(self, host, number):
        self._signal(self.processes(host), number)

    # What an operator sees

    def command(self, *arguments, statuses=(0,)):
        done = subprocess.run(
            [*self.network.prefix(), *FIRSTFAULT, *map(str, arguments)],
            cwd=self.folder,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )
        assert done.returncode in statuses, done.stdout + done.stderr
        return done.stdout

    def ask(self, path, body=None):
        """Waits for an answer that a majority confirms, since c0 may be a record behind."""
        deadline_s = time.monotonic() + PATIENCE_S
        while STALE_HEADER in (answer := self._request(path, body)).headers:
            assert time.monotonic() < deadline_s, f"no majority confirms {path}: {answer.text}"
            time.sleep(0.05)
        assert answer.is_success, answer.text
        return answer

    def _request(self, path, body=None):
        method = "GET" if body is None else "POST"
        return self._caller.submit(self._http.request, method, path, json=body).result()

    def status(self):
        return self.ask("/v1/status").json()

    def incidents(self):
        return sorted(self.ask("/v1/incidents").json(), key=lambda incident: incident["number"])

    def named(self):
        return [incident["hosts"] for incident in self.incidents()]

    def plans(self):
        details = (self.ask(f"/v1/incidents/{i['number']}").json() for i in self.incidents())
        plans = {detail["plan"]["epoch"]: detail["plan"] for detail in details if detail["plan"]}
        return [(plan["scope"], plan["replicas"]) for plan in plans.values()]

    def aside(self):
        return {row["host"]: row["standing"] for row in self.status()["aside"]}

    def strikes(self):
        return {r["host"]: r["strikes"] for r in self.ask("/v1/hosts").json() if r["strikes"]}

    def drained(self):
        return sorted({*(self.folder / "drained").read_text().split()})

    def metrics(self):
        lines = self.ask("/metrics").text.splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("firstfault_"))
        return {name.removeprefix("firstfault_"): float(value) for name, value in pairs}

    def report(self):
        history = self._request("/v1/history?last=80").json()
        first_ns = min(row["wall_ns"] for row in history)
        lines = [
            f"{(r['wall_ns'] - first_ns) / 1e9:7.1f} {r['kind']}: {r['text']}" for r in history
        ]
        return "\n".join([*lines, self.command("status", statuses=(0, 4))])

    # What the ranks did

    def begun(self, since_s=0.0):
        lines = (self.folder / "steps").read_text().split("\n")[:-1]
        return [b for b in (Begun(*json.loads(line)) for line in lines) if b.at_s >= since_s]

    def holder(self, rank):
        return next(b.host for b in reversed(self.begun()) if b.rank == rank)

    def restarted(self):
        """The replicas that have trained in more than one set of processes."""
        processes = {(b.rank, b.pid) for b in self.begun()}
        ranks = [rank for rank, _ in processes]
        return sorted({rank // self.pp for rank in ranks if ranks.count(rank) > 1})

    def trains(self, replicas=None, steps=5):
        """Waits until those replicas, or all, have taken that many further steps together."""
        wanted = range(len(self.hosts) // self.pp) if replicas is None else replicas
        ranks = {replica * self.pp + stage for replica in wanted for stage in range(self.pp)}
        since_s = time.monotonic()

        def together():
            by_step = {}
            for begun in self.begun(since_s):
                by_step.setdefault(begun.step, set()).add(begun.rank)
            return sum(ranks <= found for found in by_step.values()) > steps

        self.until(f"replicas {list(wanted)} take {steps} steps", together)

    def is_well(self):
        """Waits until every replica trains, and `status` says so."""
        self.trains()
        self.until("status says training", lambda: self.status()["condition"] == "training")

    def until(self, what, find, within_s=PATIENCE_S):
        asked_s = time.monotonic()
        while not (found := find()):
            assert time.monotonic() < asked_s + within_s, f"not within {within_s} s: {what}"
            time.sleep(0.2)
        now_s = time.monotonic()
        print(f"{now_s - self._began_s:7.1f} {what}, after {now_s - asked_s:.1f} s")
        return found
