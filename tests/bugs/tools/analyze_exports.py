"""Promises A3 and A5: `analyze` understands JSON rows and CSV exports, and names no victim.

Three real torchrun nodes train over Gloo, and the rank on elm-17 raises. Their output is then saved in one FORM:

    newest-first   a log service's CSV export with the latest row first, as such services sort by default
    json-names     the journal's JSON rows in HOST.json

    analyze_exports.py FORM [--control]

--control: the oldest row is first, or the files are named HOST.log.
"""

import csv
import json
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime

from rig import BASE, CONTROL, Site, run

HOSTS = ["elm-09", "elm-17", "elm-23"]
SCRIPT = """
import os, sys, time, torch, torch.distributed as d
from datetime import timedelta
d.init_process_group("gloo", timeout=timedelta(seconds=60))
for step in range(100):
    if step == 20 and d.get_rank() == 1:
        if "--kill" in sys.argv:
            os.kill(os.getpid(), 9)
        raise KeyError("label")
    d.all_reduce(torch.ones(1000))
    print(f"step {step} loss {1 / (step + 1):.4f}", flush=True)
    time.sleep(0.1)
"""


def capture(site):
    """(time, host, line), in order."""
    (site.dir / "train.py").write_text(SCRIPT)
    rows = []

    def node(at, host):
        command = (
            f"hostname {host} && exec torchrun --nnodes 3 --node-rank {at} --master-addr 127.0.0.1"
        )
        command += f" --master-port {BASE} train.py" + " --kill" * ("--kill" in sys.argv)
        with subprocess.Popen(
            ["unshare", "--uts", "sh", "-c", command], cwd=site.dir, env=site.env, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        ) as process:  # fmt: skip
            for line in process.stdout:
                rows.append((time.time(), host, line.rstrip("\n")))

    threads = [threading.Thread(target=node, args=each) for each in enumerate(HOSTS)]
    [each.start() for each in threads]
    [each.join() for each in threads]
    assert any("step 19" in line for *_, line in rows), rows[-5:]
    return sorted(rows, key=lambda row: row[0])


def scenario(site):
    rows = capture(site)
    (out := site.dir / "out").mkdir()
    if "newest-first" in sys.argv:
        with (out / "export.csv").open("w", newline="") as file:
            table = csv.writer(file, lineterminator="\n")
            table.writerow(["@timestamp", "host", "@message"])
            for at_s, host, line in rows if CONTROL else reversed(rows):
                table.writerow(
                    [f"{datetime.fromtimestamp(at_s, UTC):%Y-%m-%dT%H:%M:%S.%fZ}", host, line]
                )
    else:
        for at_s, host, line in rows:
            row = {"__REALTIME_TIMESTAMP": str(int(at_s * 1e6)), "_HOSTNAME": host, "MESSAGE": line}
            with (out / f"{host}.{'log' if CONTROL else 'json'}").open("a") as file:
                file.write(json.dumps(row) + "\n")
    _, said = site.show("analyze", out)
    return "Verdict: attributed elm-17:" not in said, said.splitlines()[0]


run(lambda: Site(0), scenario)
