"""A small site on loopback: real coordinators and agents, driven by the command line and the API.

Ports are PORT_BASE (default 25000) to PORT_BASE + 99. `firstfault` and `python` come from PATH.
"""

import hashlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

BASE = int(os.environ.get("PORT_BASE", 25000))
REPO = Path(os.environ.get("REPO", ".")).absolute()
CONTROL = "--control" in sys.argv
XID = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."
SLEEP = ["sleep", "600"]


class SetupFailed(Exception):
    pass


def toml(name, keys):
    return f"{name}\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items()) + "\n"


class Site:
    def __init__(self, coordinators=3, hosts=(), command=SLEEP, **tables):
        """`tables` are the file's own: job, timing, policy, agent, hooks, retention."""
        self.dir = Path(tempfile.mkdtemp(prefix="ff-"))
        self.names = [f"c{i}" for i in range(coordinators)]
        self.hosts, self.tables = list(hosts), tables
        self.command = self.trainer() if command == "train" else command
        self.program, self.processes, self.relays = "firstfault", {}, {}
        self.env = os.environ | {"RIG_MARK": str(self.dir), "OMP_NUM_THREADS": "1"}
        self.env |= {"GLOO_SOCKET_IFNAME": "lo", "FIRSTFAULT_GPU": "0000:3b:00.0"}

    def trainer(self):
        script = REPO / "examples" / "train.py"
        if not script.exists():
            raise SetupFailed("set REPO to the repository")
        options = ["--checkpoints", str(self.dir / "ck"), "--steps", "1000000", "--pause", "0.2"]
        return ["python", "-u", str(script), *options]

    def port(self, name):
        return BASE + 4 * int(name[1:])

    def config(self, reader="operator"):
        text = ""
        for name in self.names:
            p = self.port(name)
            peer, urgent, bulk = self.route(reader, name, p), p + 2, self.route(reader, name, p + 3)
            keys = {"name": name, "port": peer, "api_port": p + 1}
            text += toml("[[coordinator]]", keys | {"urgent_ports": [urgent], "bulk_ports": [bulk]})
        (self.dir / f"{reader}.kmsg").touch()
        agent = {"command": self.command, "kernel_log": f"{reader}.kmsg", "master_port": BASE + 90}
        tables = self.tables | {
            "agent": agent | self.tables.get("agent", {}),
            "network": {"host_address": "127.0.0.1", "probe_port": BASE + 99},
            "network.addresses": {
                h: f"127.0.0.1:{BASE + 30 + 2 * i}" for i, h in enumerate(self.hosts)
            },
        }
        text += "".join(toml(f"[{name}]", keys) for name, keys in tables.items())
        (self.dir / f"{reader}.toml").write_text(text)
        return f"{reader}.toml"

    def route(self, reader, name, port):
        return port

    def start(self, *names):
        for name in names:
            role = ["coordinator", "--name"] if name in self.names else ["agent", "--host"]
            with (self.dir / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [self.program, *role, name, "-c", self.config(name)],
                    cwd=self.dir,
                    env=self.env | {"RIG_NAME": name},
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def up(self):
        self.start(*self.names)
        self.healthy(*self.names)

    def healthy(self, *names):
        for name in names:
            self.need(f"{name} is healthy", lambda: self.http(name, "/healthz")[0] == 200)

    def signal(self, name, number):
        """A coordinator's processes, or an agent without its ranks."""
        with suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
        time.sleep(0.2)

    def http(self, name, path, body=None, timeout=15):
        """(status, answer, headers). The status is 0 if no answer came."""
        link = http.client.HTTPConnection("127.0.0.1", self.port(name) + 1, timeout=timeout)
        try:
            data = body if body is None or isinstance(body, bytes) else json.dumps(body)
            link.request(
                "GET" if body is None else "POST", path, data, {"Content-Type": "application/json"}
            )
            reply = link.getresponse()
            answer = reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), {}
        finally:
            link.close()
        with suppress(ValueError):
            answer = json.loads(answer)
        return reply.status, answer, reply.headers

    def get(self, name, path):
        code, answer, _ = self.http(name, path)
        return answer if code == 200 else {}

    def cli(self, *arguments, timeout=120):
        done = subprocess.run(
            [self.program, *map(str, arguments)],
            cwd=self.dir,
            stdin=subprocess.DEVNULL,
            text=True,
            env=self.env | {"FIRSTFAULT_CONFIG": self.config()},
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        return done.returncode, done.stdout.strip()

    def must(self, *arguments):
        code, said = self.cli(*arguments)
        if code:
            raise SetupFailed(f"{arguments} exited {code}: {said}")
        return said

    def job_file(self, job, **tables):
        text = "".join(toml(f"[{name}]", keys) for name, keys in {"job": job, **tables}.items())
        (self.dir / "job.toml").write_text(text)
        return "job.toml"

    def wait(self, test, seconds):
        deadline = time.monotonic() + seconds
        while not (found := test()) and time.monotonic() < deadline:
            time.sleep(0.2)
        return found

    def need(self, what, test, seconds=90):
        if not (found := self.wait(test, seconds)):
            raise SetupFailed(f"not within {seconds} s: {what}")
        return found

    def trains(self, at="c0"):
        self.need(
            "the job trains", lambda: self.get(at, "/v1/status").get("condition") == "training"
        )

    def family(self):
        """pid -> environment, of the live processes that this site started."""
        found = {}
        for path in Path("/proc").glob("[0-9]*/environ"):
            with suppress(OSError):
                pairs = (
                    each.partition("=")
                    for each in path.read_bytes().decode(errors="replace").split("\0")
                )
                env = {key: value for key, _, value in pairs}
                if env.get("RIG_MARK") == str(self.dir):
                    found[int(path.parent.name)] = env
        return found

    def ranks(self):
        """pid -> host."""
        found = {}
        for pid, env in self.family().items():
            with suppress(OSError):
                if "RANK" in env and os.getpgid(pid) == pid:
                    found[pid] = env["RIG_NAME"]
        return found

    def close(self):
        for _ in range(20):
            if not (family := self.family()):
                break
            for pid in family:
                with suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.1)
        for host in self.hosts:
            state = os.fsencode(self.dir / "data" / "agents" / host)
            shutil.rmtree(
                f"/dev/shm/firstfault-{hashlib.sha256(state).hexdigest()[:16]}", ignore_errors=True
            )
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


class CutSite(Site):
    """Coordinators reach each other through relays, so that one can be cut off from its peers."""

    cut = frozenset()

    def route(self, reader, name, port):
        if reader == name or reader not in self.names:
            return port
        if (reader, port) not in self.relays:
            self.relays[reader, port] = BASE + 46 + len(self.relays)
            listener = socket.create_server(("127.0.0.1", self.relays[reader, port]))
            threading.Thread(
                target=self.accept, args=(listener, {reader, name}, port), daemon=True
            ).start()
        return self.relays[reader, port]

    def accept(self, listener, ends, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for pair in ((near, far), (far, near)):
                threading.Thread(target=self.copy, args=(*pair, ends), daemon=True).start()

    def copy(self, source, sink, ends):
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(65536)) and not ends & self.cut:
                sink.sendall(data)
        for each in (source, sink):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def run(make_site, show):
    """`show(site)` returns (whether the bug showed, what was seen)."""
    site = None
    try:
        site = make_site()
        bug, seen = show(site)
        code, last = int(bool(bug)), f"{'BUG' if bug else 'ok'}: {seen}"
    except Exception as error:
        code, last = 2, f"set-up failed: {error!r}"
    finally:
        if site:
            site.close()
    print(last)
    sys.exit(code)
