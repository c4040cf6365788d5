"""Once hosts' last reports have expired, restarted coordinators cannot name a hung host.

A job of 132 hosts has one short storage stall, and then trains for longer than `keep_hours`. The
coordinators are restarted one at a time, as for an upgrade. Then h22's GPU hangs, or with --dead it
loses power. --control keeps the default `keep_hours`.

`firstfault up` runs real agents with simulated ranks. It has no setting for retention, so its
scenario ends its coordinators at once, and `firstfault coordinator` takes over their disks.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

KEEP_S, FAULT_S, WATCH_S, PORT = 15, 110, 100, int(os.environ.get("PORT", 21000))
KIND = "host_crash" if "--dead" in sys.argv else "gpu_hang"
SCENARIO = f"""
[job]
tp = 1
pp = 4
dp = 33
ranks_per_host = 1
spares = 8
[timing]
step_s = 2.0
collective_timeout_s = 600.0
resync_s = 10.0
[[fault]]
kind = "coord_crash"
target = ["c0", "c1", "c2"]
at_s = 1
[[fault]]
kind = "common_cause"
mode = "storage_stall"
target = ["all"]
at_s = 15
for_s = 22
[[fault]]
kind = "{KIND}"
target = ["h22"]
at_s = {FAULT_S}
"""
root = Path(os.environ.get("KEEP") or tempfile.mkdtemp(prefix="firstfault-up-"))
procs, ports = {}, {}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def start(name, *args):
    with open(root / f"{name}.log", "ab") as log:
        procs[name] = subprocess.Popen(
            ["firstfault", *args], cwd=root, stdout=log, stderr=log, start_new_session=True
        )


def stop(name, number=signal.SIGTERM):
    procs[name].send_signal(number)
    try:
        procs[name].wait(30)
    except subprocess.TimeoutExpired:
        os.killpg(procs[name].pid, signal.SIGKILL)


def get(path, c="c1"):
    try:
        with opener.open(f"http://127.0.0.1:{ports[c]}{path}", timeout=5) as answer:
            return json.loads(answer.read()) if path.startswith("/v1") else True
    except OSError:
        return None


def need(f, seconds, what):
    end = time.time() + seconds
    while not (got := f()):
        if time.time() > end:
            raise RuntimeError(what)
        time.sleep(0.3)
    return got


def reporters():
    return {e["host"] for e in get("/v1/events?lane=urgent&limit=5000")["events"]}


def scenario(control):
    root.mkdir(exist_ok=True)
    (root / "job.toml").write_text(SCENARIO)
    start("up", "up", "job.toml", "--dir", "site", "--port", str(PORT))
    config = need(
        lambda: next(root.glob("site/machine/cluster.toml"), None), 60, "no configuration"
    )
    ports.update(
        {c["name"]: c["api_port"] for c in tomllib.loads(config.read_text())["coordinator"]}
    )
    need(lambda: get("/healthz"), 120, "no coordinators")
    need(lambda: "coord_crash" in (root / "up.log").read_text(), 180, "the job did not start")
    time.sleep(1)
    zero, own = time.time() - 2, config.with_name("own.toml")
    own.write_text(
        config.read_text() + f"\n[retention]\nkeep_hours = {24 if control else KEEP_S / 3600}\n"
    )
    for c in ports:
        start(c, "coordinator", "--name", c, "--config", str(own))
    need(lambda: all(get("/healthz", c) for c in ports), 30, "no coordinators of our own")
    time.sleep(max(0, zero + 38 - time.time()))
    print(f"{len(reporters())} hosts have reported", flush=True)
    time.sleep(max(0, zero + 72 - time.time()))
    print(f"{len(reporters())} hosts' reports are kept", flush=True)
    need(lambda: control or "h22" not in reporters(), 0, "h22's report has not expired")
    for c in ports:
        stop(c)
        start(c, "coordinator", "--name", c, "--config", str(own))
        need(lambda c=c: get("/healthz", c), 30, f"{c} did not return")
    time.sleep(max(0, zero + FAULT_S - 8 - time.time()))
    status = get("/v1/status")
    print(f"at {time.time() - zero:.0f} s: {status['headline']} {status['attention']}", flush=True)
    is_calm = status["condition"] == "training" and not get("/v1/incidents")
    need(lambda: is_calm and time.time() < zero + FAULT_S - 3, 0, "not ready before the fault")
    time.sleep(zero + FAULT_S - time.time())
    while time.time() < zero + FAULT_S + WATCH_S:
        if any("h22" in x["hosts"] for x in get("/v1/incidents") or ()):
            break
        time.sleep(0.5)
    took_s, status, rows = time.time() - zero - FAULT_S, get("/v1/status"), get("/v1/incidents")
    print({k: status[k] for k in ("headline", "attention", "notes", "suspects", "step")})
    seen = [(x["outcome"], x["hosts"], x["summary"]) for x in rows]
    is_named = any("h22" in x["hosts"] for x in rows)
    return took_s > 65, f"h22 was {'' if is_named else 'not '}named in {took_s:.0f} s: {seen}"


try:
    showed, seen = scenario("--control" in sys.argv)
    code, last = int(showed), ("BUG: " if showed else "ok: ") + seen
except Exception as error:
    code, last = 2, f"set-up failed: {error!r}"
for name in procs:
    stop(name, signal.SIGINT if name == "up" else signal.SIGTERM)
if not os.environ.get("KEEP"):
    shutil.rmtree(root, ignore_errors=True)
print(last)
sys.exit(code)
