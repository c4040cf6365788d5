"""Shared by the scripts beside it: a temporary folder, processes that are always ended, a site."""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
PORT = int(os.environ.get("FIND_PORT", 24000))  # the first of 200
REPO = Path(os.environ.get("REPO", ".")).absolute()
XID_79 = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."


class SetUpFailed(Exception):
    pass


class Bench:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="find-"))
        self.env = os.environ | {
            "FIND_MARK": str(self.dir), "TMPDIR": str(self.dir), "OMP_NUM_THREADS": "1",
            "XDG_CONFIG_HOME": str(self.dir / "config"), "GLOO_SOCKET_IFNAME": "lo",
        }  # fmt: skip

    def write(self, name, text):
        (self.dir / name).parent.mkdir(parents=True, exist_ok=True)
        (self.dir / name).write_text(text)

    def read(self, name):
        path = self.dir / name
        return path.read_text(errors="replace") if path.exists() else ""

    def start(self, log, *command, env=None, **options):
        """Both streams go to the file `log`, unless the options say otherwise."""
        with open(self.dir / log, "ab") as out:
            options = {
                "stdout": out,
                "stderr": out,
                "stdin": subprocess.DEVNULL,
                "cwd": self.dir,
            } | options
            return subprocess.Popen([*map(str, command)], env=self.env | (env or {}), **options)

    def call(self, *command, check=False):
        done = subprocess.run([*map(str, command)], env=self.env, cwd=self.dir, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=120)  # fmt: skip
        if check and done.returncode:
            raise SetUpFailed(f"{command[:2]}: {done.stderr.strip()[-300:]}")
        return done

    def ask(self, *command):
        """What a read command prints with --json, or None."""
        text = self.call("firstfault", *command, "--json").stdout
        return json.loads(text) if text.strip() else None

    def site(self, *init, extra="", agent="", coordinators=1, env=None):
        """`firstfault init` with these options, further TOML, and running coordinators."""
        self.call("firstfault", "init", "--port", PORT, "--coordinators",
                  ",".join(f"127.0.0.{n + 1}" for n in range(coordinators)), *init, check=True)  # fmt: skip
        own = f'[agent]\nkernel_log = "/dev/null"\nmaster_port = {PORT + 20}\n{agent}\n'
        hosts = [*(f"h{n}" for n in range(8)), *(f"s{n}" for n in range(8))]
        where = ", ".join(f'{h} = "127.0.0.1:{PORT + 40 + 4 * n}"' for n, h in enumerate(hosts))
        text = self.read("firstfault.toml").replace("[agent]\n", own)
        self.write("firstfault.toml", f"{text}\n[network]\naddresses = {{{where}}}\n{extra}\n")
        self.coordinators = [
            self.start(f"c{n}.log", "firstfault", "coordinator", "--name", f"c{n}", env=env)
            for n in range(coordinators)
        ]
        need("a quorum", lambda: ((self.ask("status") or {}).get("quorum") or {}).get("has_quorum"))

    def pids(self, *variables):
        """The processes that this script started, and that have these variables too."""
        wanted = {each.encode() for each in (f"FIND_MARK={self.dir}", *variables)}
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            try:
                if wanted <= set((entry / "environ").read_bytes().split(b"\0")):
                    found.append(int(entry.name))
                elif not variables and (entry / "comm").read_text() == "slurmstepd\n":
                    if (entry / "cwd").readlink() == self.dir:  # it writes over its environment
                        found.append(int(entry.name))
            except OSError:
                pass
        return found

    def signal(self, number, *variables):
        for pid in self.pids(*variables):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def close(self):
        self.signal(signal.SIGCONT)
        self.signal(signal.SIGTERM)  # so that agents remove their shared memory
        until(lambda: not self.pids(), 6)
        until(lambda: self.signal(signal.SIGKILL) or not self.pids(), 10)
        for logs in self.dir.rglob("logs"):  # an agent that ended before its ranks leaves this
            name = hashlib.sha256(bytes(logs.parent)).hexdigest()[:16]
            shutil.rmtree(f"/dev/shm/firstfault-{name}", ignore_errors=True)
        if not os.environ.get("FIND_KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


def until(find, seconds):
    deadline = time.monotonic() + seconds
    while not (found := find()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def need(what, find, seconds=90):
    if not (found := until(find, seconds)):
        raise SetUpFailed(f"not within {seconds} s: {what}")
    return found


def ended(process, seconds):
    """Its exit status, or None if it still runs."""
    until(lambda: process.poll() is not None, seconds)
    return process.poll()


def main(show):
    """`show(bench)` returns whether the bug showed, and what was seen."""
    bench = Bench()
    try:
        bug, seen = show(bench)
        status, line = int(bool(bug)), f"{'BUG' if bug else 'ok'}: {seen}"
    except Exception as error:
        traceback.print_exc()
        status, line = 2, f"set-up failed: {error}"
    finally:
        bench.close()
    print(line)
    sys.exit(status)
