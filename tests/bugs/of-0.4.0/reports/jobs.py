"""Runs worker.py under torchrun or `firstfault run`, with the project's own stand-in hosts."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(f"{os.environ.get('REPO', '.')}/tests/bugs/logs")
import nodes

WORKER = Path(__file__).resolve().with_name("worker.py")
CONTROL = "--control" in sys.argv


def analyzed(hosts, case, reached="step 5 ", each=2, **env):
    """The verdict of `analyze` on a real torchrun job, with `each` ranks on each host."""
    with tempfile.TemporaryDirectory() as folder:
        nodes.run(
            folder, hosts, each, env={"CASE": case} | env, script_path=WORKER, reached=reached
        )
        said = subprocess.check_output(["firstfault", "analyze", f"{folder}/logs", "--json"])
    got = json.loads(said)
    return got["outcome"], got["hosts"], got["summary"]


def live(count, case, **env):
    """The first verdict of `firstfault run`, with one rank on each of node0, node1 and so on."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        env = os.environ | env | {"CASE": case, "GLOO_SOCKET_IFNAME": "lo", "TIMEOUT_S": "30"}
        env["XDG_CONFIG_HOME"], runs = f"{folder}/config", []
        for node in range(count):
            Path(folder, f"node{node}.kmsg").touch()
            flags = f"--nnodes {count} --node-rank {node} --master-port 26100 --log-dir ."
            command = ["firstfault", "run", *flags.split(), f"--kernel-log=node{node}.kmsg", WORKER]
            with open(f"{folder}/out{node}", "w") as out:
                runs.append(subprocess.Popen(command, cwd=folder, env=env, stdout=out, stderr=out))
        for run in runs:
            run.wait(200)
        text = Path(folder, "out0").read_text()
    if not (found := re.search(r"Verdict: (\w+) ?([^:]*): (.*)", text)):
        print(text[-800:], "set-up failed: there was no verdict", sep="\n")
        sys.exit(2)
    return found[1], found[2].split(), found[3]


def finish(is_right, verdict):
    print(f"{'right' if is_right else 'WRONG'}:", *verdict)
    sys.exit(int(not is_right))
