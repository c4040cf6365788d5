"""Runs worker.py under torchrun on stand-in hosts: each has a name, an address and a log of its own.

The hosts are namespaces inside one private network namespace, so no port of the machine is used.
"""

import os
import shlex
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent


def run(
    folder,
    hosts,
    per_host=2,
    env=None,
    host_env=None,
    flags="",
    rdzv="static",
    shared=False,
    reached="step 5 ",
    script_path=HERE / "worker.py",
    limit_s=120,
):
    """Leaves logs/HOST/train.log, or one logs/job.out if the hosts share a file."""
    folder = Path(folder)
    (folder / "logs").mkdir(parents=True)
    address = {host: f"10.61.0.{11 + at}" for at, host in enumerate(hosts)}
    (folder / ".hosts").write_text(
        "127.0.0.1 localhost\n" + "".join(f"{a} {h}\n" for h, a in address.items())
    )
    script = [
        "set -e",
        "mount --bind .hosts /etc/hosts",
        "ip link add br0 type bridge",
        "ip link set br0 up",
    ]
    for at, host in enumerate(hosts):
        log = "logs/job.out" if shared else f"logs/{host}/train.log"
        (folder / log).parent.mkdir(exist_ok=True)
        meet = (
            f"--node-rank {at} --master-addr {hosts[0]}"
            if rdzv == "static"
            else f"--rdzv-backend c10d --rdzv-endpoint {hosts[0]}:29400 --rdzv-id 7"
        )
        own = " ".join(f"{k}={shlex.quote(v)}" for k, v in (host_env or {}).get(host, {}).items())
        inside = (
            f"hostname {host}; ip link set lo up; ip link add eth0 type veth peer name v{at} netns 1; "
            f"ip addr add {address[host]}/24 dev eth0; ip link set eth0 up; "
            f"nsenter -t 1 -n ip link set v{at} master br0 up; "
            f"exec env {own} torchrun --nnodes {len(hosts)} --nproc-per-node {per_host} {meet} "
            f"{flags.replace('HOST', host)} {script_path} >> {log} 2>&1"
        )
        script.append(f"unshare -n -u sh -c {shlex.quote(inside)} &")
    script.append("wait")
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
    variables = os.environ | {"GLOO_SOCKET_IFNAME": "eth0", "PYTHONUNBUFFERED": "1"} | (env or {})
    variables.pop("PYTHONPATH", None)
    done = subprocess.run(
        ["env", "--default-signal", *outer, "sh", "-c", "\n".join(script)],
        cwd=folder,
        env=variables,
        capture_output=True,
        text=True,
    )
    text = "".join(
        path.read_text(errors="replace") for path in (folder / "logs").rglob("*") if path.is_file()
    )
    if reached not in text:
        print("set-up failed:", done.stderr[-300:], text[-300:])
        sys.exit(2)
    return folder
