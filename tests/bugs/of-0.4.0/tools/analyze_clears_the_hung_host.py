"""`analyze` points at a sound host, and leaves out the one that hung, by how logs were collected.

A real torchrun job has two ranks on each of three hosts. Rank 3, on reed-427, hangs.

--joined:  the three whole logs are put in one file, as by `cat`, with reed-427's last.
--missing: reed-412's log was not collected, and job.json gives the placement.
--tail:    rank 0 times out, and then fails to save. Each log is cut by `tail -n N`, for several N.
--control analyzes the three whole logs. An answer that names nobody is right too.
"""

import json
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import nodes

HOSTS, HUNG = ["reed-412", "reed-433", "reed-427"], "reed-427"
PLACED = sorted(HOSTS)


def collections(logs):
    whole = {f"{host}.log": text for host, text in logs.items()}
    if "--control" in sys.argv:
        yield "whole", whole
    elif "--joined" in sys.argv:
        yield "joined", {"job.log": "".join(logs[host] for host in HOSTS)}
    elif "--missing" in sys.argv:
        del whole["reed-412.log"]
        yield "missing", whole | {"job.json": json.dumps({"hosts": PLACED, "ranks_per_host": 2})}
    else:
        for last in range(30, 61, 2):
            cut = {name: "".join(text.splitlines(True)[-last:]) for name, text in whole.items()}
            yield f"tail -n {last}", cut


def analyzed(files):
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            Path(folder, name).write_text(text)
        return json.loads(subprocess.check_output(["firstfault", "analyze", folder, "--json"]))


def main():
    with tempfile.TemporaryDirectory() as folder:
        nodes.run(folder, PLACED, env={"RESCUE": "1" * ("--tail" in sys.argv)})
        logs = {host: Path(folder, "logs", host, "train.log").read_text() for host in HOSTS}
    wrong = []
    for name, files in collections(logs):
        got = analyzed(files)
        cleared = [each["host"] for each in got["cleared"]]
        said = f"{name}: {got['outcome']} {got['hosts']}, clears {cleared}: {got['summary']}"
        print(said)
        if HUNG in cleared or (got["hosts"] and HUNG not in got["hosts"]):
            wrong.append(said)
    print(f"BUG: {wrong[-1]}" if wrong else "ok: no answer leaves the hung host out")
    return int(bool(wrong))


try:
    status = main()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
