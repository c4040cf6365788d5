"""docs/analyze.md: an export gives the answer of the plain file, and a program's own stamp outweighs its row's.

A real torchrun job on three hosts at UTC+2 fails on gpu-107, whose `dmesg -T` has an Xid 79 at that moment. The job's
output is exported as Splunk does, with each row's true time in its user's zone, -0700. The claim must be `fault`.
--control: the same moments, as +0000. This needs root, for `unshare --uts`.
"""

import csv
import re
from datetime import datetime, timedelta, timezone

from kit import CONTROL, XID, free_ports, main

HOSTS = ["gpu-101", "gpu-104", "gpu-107"]
SITE, VIEWER = (timezone(timedelta(hours=hours)) for hours in (2, 0 if CONTROL else -7))
SCRIPT = """
import logging, os, time, torch, torch.distributed as d
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
d.init_process_group("gloo")
for step in range(60):
    if (d.get_rank(), step) == (2, 30):
        os.abort()
    d.all_reduce(torch.ones(1)); time.sleep(0.2); logging.info(f"step {step} loss 0.1")
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    (bench.dir / "logs/dmesg").mkdir(parents=True)
    run = f"torchrun --nnodes 3 --master-addr 127.0.0.1 --master-port {free_ports(1)}"
    dated = 'while IFS= read -r x; do echo "$EPOCHREALTIME $x"; done'
    commands = [
        f"hostname {h}; {run} --node-rank {n} train.py 2>&1 | {dated}" for n, h in enumerate(HOSTS)
    ]
    for node in [
        bench.start(host, "unshare", "--uts", "bash", "-c", command, env={"TZ": "EET-2"})
        for host, command in zip(HOSTS, commands, strict=True)
    ]:
        node.wait(150)
    for host in HOSTS:
        rows = [line.split(" ", 1) for line in bench.read(host).splitlines()]
        with open(bench.dir / f"logs/{host}.csv", "w") as file:
            table = csv.writer(file, lineterminator="\n")
            table.writerow(["_time", "host", "_raw"])
            for at, text in rows:
                table.writerow(
                    [f"{datetime.fromtimestamp(float(at), VIEWER):%FT%T.000%z}", host, text]
                )
        last = datetime.fromtimestamp(max(float(at) for at, x in rows if " step " in x), SITE)
        said = XID if host == HOSTS[2] else "usb 1-1: new device"
        bench.write(f"logs/dmesg/{host}.txt", f"[{last.ctime()}] {said}\n")
    print(said := bench.call("firstfault", "analyze", "logs").stdout)
    verdict = said.splitlines()[0]
    return not re.match(r"Verdict: attributed gpu-107: .*\[fault\]", verdict), verdict


main(show)
