"""One job-wide error convicts hosts, because their ranks printed it at the same moment.

A real torchrun job on two hosts of four ranks. Every rank fails to import one module. Python writes
a traceback in pieces, so a host's log has lines such as "ModuleNotFoundErrorModuleNotFoundError: :".
That is a race, so up to six jobs are run. --control has the ranks fail 10 ms apart.
"""

import sys
import tempfile
from pathlib import Path

import nodes
from jobs import analyze

SCRIPT = """
import glob, os, time
local, host = int(os.environ["LOCAL_RANK"]), int(os.environ["GROUP_RANK"])
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, {cores[local % len(cores)]})  # a real host has a core for each rank
open(f".up-{host}-{local}", "w").close()
while len(up := glob.glob(".up-*")) < 8:
    time.sleep(0.01)
at = max(map(os.path.getmtime, up)) + 0.5 + 2 * host + local * float(os.environ["APART_S"])
time.sleep(max(0, at - time.time() - 0.02))
while time.time() < at:
    pass
import flash_attn
"""

for attempt in range(1, 7):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "train.py").write_text(SCRIPT)
        job = nodes.run(
            f"{folder}/job",
            ["oak-01", "oak-02"],
            per_host=4,
            script_path=f"{folder}/train.py",
            env={"APART_S": "0.01" if "--control" in sys.argv else "0"},
            reached="ModuleNotFoundError",
        )
        verdict = analyze(job)
        records = [
            link["text"]
            for finding in verdict["findings"]
            for link in finding["chain"]
            if link["kind"] == "record"
        ]
    print(attempt, verdict["outcome"], verdict["hosts"], records)
    if verdict["hosts"]:
        print(f"BUG: {verdict['outcome']} {verdict['hosts']}: {verdict['summary']}")
        sys.exit(1)
print("ok: six jobs, and nobody was named")
