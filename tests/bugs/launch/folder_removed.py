"""A healthy job's log folder is removed while it trains. It must finish, and each command exit 0.
member: two nodes, and only node 1's --log-dir goes      head: only node 0's
elastic: an elastic job of three local hosts             parked: the same, after one replica was parked
ledger: only the folder `data` goes, as to free the disk
data: only the subfolders go (`rm -r logs/*/*/`)         --control: nothing is removed
"""

import shutil
import sys
import time

from elastic import script
from kit import CONTROL, free_ports, main, need, status_of

WAY = next((a for a in sys.argv[1:] if a[0] != "-"), "member")
PLAIN = """
import os, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
for step in range(300):
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
    print("step", step)
    open("steps-" + os.environ["RANK"], "a").write(".")
dist.destroy_process_group()
"""


def show(bench):
    is_elastic = WAY in ("elastic", "parked")
    bench.write("train.py", script(300) if is_elastic else PLAIN)
    if WAY in ("member", "head"):
        port = free_ports(1)
        flags = [["--nnodes", 2, "--master-port", port, "--node-rank", n] for n in (0, 1)]
    else:
        flags = [
            ["--elastic", "--local-hosts", 3]
            if is_elastic
            else ["--standalone", "--nproc-per-node", 2]
        ]
    nodes = [
        bench.start(f"{n}.log", "firstfault", "run", "--log-dir", f"logs{n}", *f, "train.py")
        for n, f in enumerate(flags)
    ]
    need("training", lambda: len(bench.read("steps-0")) > 20, 150)
    if WAY == "parked":
        print(
            bench.call(
                "firstfault",
                "evict",
                "-c",
                next(bench.dir.glob("logs0/*/firstfault.toml")),
                "node2",
                "--yes",
                "--wait",
                0,
            )
        )
        need("a parked replica", lambda: "park" in bench.read("0.log"), 20)
        time.sleep(3)
    if not CONTROL:
        for path in (
            [p for p in bench.dir.glob("logs0/*/*") if p.is_dir()]
            if WAY == "data"
            else list(bench.dir.glob("logs0/*/data"))
            if WAY == "ledger"
            else [bench.dir / f"logs{int(WAY == 'member')}"]
        ):
            shutil.rmtree(path, ignore_errors=True)
    statuses = [status_of(node, 100) for node in nodes]
    steps = len(bench.read("steps-0"))
    said = [
        [l[:220] for l in bench.read(f"{n}.log").splitlines() if not l.startswith("step")][-5:]
        for n in range(len(nodes))
    ]
    return set(statuses) != {
        0
    } or steps < 295, f"{WAY}: {steps} of 300 steps; exits {statuses}; said {said}"


main(show)
