"""Times every read command and route against a running cluster, from its next incident on.

    firstfault sim run scenarios/tessellate.toml --out runs/big &
    python benchmarks/operator_reads.py runs/big/machine/cluster.toml

Or give it the file of `benchmarks.staged_cluster`, which has data of any size and no load.

Commands are timed whole, with Python's start-up. One client asks for routes while another runs
commands, each in turn with no pause, and a third loads the page in Chromium, until it shows the
incident. With --apart, each begins when the one before is done.
"""

import argparse
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from statistics import median

import httpx
from playwright.sync_api import sync_playwright

from firstfault.cli.connect import EXIT_ATTENTION, connect
from firstfault.config.cluster import load_config
from firstfault.coordinator.api.errors import Unreachable
from firstfault.coordinator.api.tokens import strongest_token

ROUTES = (
    "/", "/v1/status", "/v1/grid", "/v1/layout", "/v1/incidents", "/v1/incidents/1",
    "/v1/incidents/1/ordering", "/v1/incidents/1/bundle", "/v1/hosts", "/v1/hosts/h7",
    "/v1/history", "/v1/events?role=symptom", "/v1/events?hosts=h7", "/metrics", "/v1/report",
)  # fmt: skip
COMMANDS = (
    "status", "incidents", "explain", "why h7", "hosts", "history", "events --role symptom",
    "events --role hardware", "events --host h7", "events --grep nowhere", "export 1",
    "export 1 --trace", "replay incident-1", "doctor", "--help", "report", "report --incident 1",
)  # fmt: skip


def measure(calls, for_s):
    taken, deadline_s = defaultdict(list), time.monotonic() + for_s
    while time.monotonic() < deadline_s:
        for name, call in calls.items():
            began_s = time.monotonic()
            call()
            taken[name].append(time.monotonic() - began_s)
    return taken


def run(path, folder, command):
    arguments = [sys.executable, "-m", "firstfault", *command.split()]
    environment = os.environ | {"FIRSTFAULT_CONFIG": str(path)}
    done = subprocess.run(arguments, cwd=folder, env=environment, capture_output=True, text=True)
    if done.returncode not in (0, EXIT_ATTENTION):
        raise RuntimeError(f"{command}: {done.stderr}")


def load_page(url, token, for_s):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(ignore_https_errors=True)
        page.add_init_script(f"sessionStorage.setItem('token', {json.dumps(token)})")

        def load():
            page.goto(url)
            page.wait_for_selector(".verdict")

        return measure({"the page, loaded and drawn": load}, for_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--for-s", type=float, default=30)
    parser.add_argument("--apart", action="store_true")
    options = parser.parse_args()
    path = options.config.absolute()
    while not path.exists():
        time.sleep(0.5)
    client, credentials = connect(path, (), None), load_config(path).credentials
    incidents = 0
    while not incidents:
        time.sleep(0.1)
        with suppress(Unreachable):
            incidents = len(client.incidents())
    http = httpx.Client(base_url=f"http://{client.endpoints[0]}", trust_env=False)
    token = strongest_token(credentials) if credentials else ""
    if credentials:
        trust = ssl.create_default_context(cafile=credentials / "ca.pem")
        headers = {"Authorization": f"Bearer {token}"}
        http = httpx.Client(
            base_url=f"https://{client.endpoints[0]}",
            verify=trust,
            headers=headers,
            trust_env=False,
        )
    at_once = 1 if options.apart else 3
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(at_once) as pool:
        routes = {r: lambda r=r: http.get(r, timeout=30).raise_for_status() for r in ROUTES}
        commands = {command: partial(run, path, folder, command) for command in COMMANDS}
        clients = (
            partial(measure, routes),
            partial(measure, commands),
            partial(load_page, str(http.base_url), token),
        )
        for taken in pool.map(lambda client: client(options.for_s), clients):
            for name, times in taken.items():
                times.sort()
                figures = median(times), times[int(len(times) * 0.99)], times[-1]
                spelled = "median {:6.0f}  p99 {:6.0f}  worst {:6.0f} ms"
                print(f"{name:<28} n={len(times):<5}", spelled.format(*(1e3 * f for f in figures)))


if __name__ == "__main__":
    main()
