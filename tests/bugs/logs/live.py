"""Runs worker.py under `firstfault run`, as three hosts that each follow a stand-in kernel log.

It runs in a private network namespace, so no port of the machine is used.
"""

import os
import shlex
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent


def run(folder, env, old=(), limit_s=90):
    """Hosts are node0 to node2, and follow nodeN.kmsg. Returns the lines that firstfault printed."""
    script = ["ip link set lo up"]
    for node in range(3):
        Path(folder, f"node{node}.kmsg").write_text(
            "".join(line + "\n" for line in old if node == 1)
        )
        script.append(
            f"firstfault run --nnodes 3 --node-rank {node} --nproc-per-node 1 --master-port 26100 --log-dir . "
            f"--kernel-log node{node}.kmsg {shlex.quote(str(HERE / 'worker.py'))} > out{node} 2>&1 &"
        )
    variables = (
        os.environ
        | {
            "GLOO_SOCKET_IFNAME": "lo",
            "XDG_CONFIG_HOME": f"{folder}/config",
            "PYTHONUNBUFFERED": "1",
        }
        | env
    )
    variables.pop("PYTHONPATH", None)
    outer = [
        "timeout",
        "-s",
        "KILL",
        str(limit_s),
        "unshare",
        "-r",
        "-n",
        "-m",
        "-p",
        "-f",
        "--kill-child",
        "--mount-proc",
    ]
    subprocess.run(
        [*outer, "sh", "-c", "\n".join(["mount -t tmpfs none /dev/shm", *script, "wait"])],
        cwd=folder,
        env=variables,
        capture_output=True,
    )
    text = Path(folder, "out0").read_text(errors="replace") if Path(folder, "out0").exists() else ""
    if "step 5 " not in text:
        print("set-up failed:", text[-400:])
        sys.exit(2)
    return [
        line for line in text.splitlines() if line.startswith("[firstfault]") or "step 29 " in line
    ]
