"""Promises A2, A3 and A8: `fault` needs a record that is tied to this failure, and dated rows may have the latest first.

A real torchrun job on three nodes fails by a KeyError on gpu-107. That host had an Xid 79 three days before, and was repaired.
Its kernel log is exported with a date in each row. FORM is splunk (the default), cloudwatch, epoch or fluent.
--control: the same rows, with dates that end in Z.
journal: no kernel log. The job's output is from `journalctl -r`, under its "-- Logs begin at" line, which --control leaves out.
This needs root, for `unshare --uts`.
"""

import json
import re
import sys
from datetime import UTC, datetime, timedelta

from kit import CONTROL, XID, free_ports, main

HOSTS = ["gpu-101", "gpu-104", "gpu-107"]
FORM = next((each for each in sys.argv[1:] if each[0] != "-"), "splunk")
SCRIPT = """
import logging, time, torch, torch.distributed as d
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
d.init_process_group("gloo")
for step in range(60):
    if (d.get_rank(), step) == (2, 30):
        raise KeyError("label")
    d.all_reduce(torch.ones(1)); time.sleep(0.2); logging.info(f"step {step} loss 0.1")
"""
FORMS = {
    "control": ("_time,host,_raw\n", lambda t, h, x: f'{t:%FT%T}.000Z,{h},"{x}"'),
    "splunk": ("_time,host,_raw\n", lambda t, h, x: f'{t:%FT%T}.000+0000,{h},"{x}"'),
    "cloudwatch": ("@timestamp,host,@message\n", lambda t, h, x: f'{t:%F %T}.000,{h},"{x}"'),
    "epoch": ("timestamp,message\n", lambda t, h, x: f'{t.timestamp() * 1000:.0f},"{x}"'),
    "fluent": ("", lambda t, h, x: json.dumps({"date": t.timestamp(), "hostname": h, "log": x})),
}


def as_journal(text, host, at):
    rows = []
    for line in text.splitlines():
        at = found[1] if (found := re.match(r"\S+ (\d\d:\d\d:\d\d)", line)) else at
        rows.append(f"{datetime.now():%b %d} {at} {host} torchrun[44]: {line}\n")
    head = f"-- Logs begin at {datetime.now():%a %F} 00:00:00 UTC, end at {datetime.now():%a %F %T} UTC. --\n"
    return head * (not CONTROL) + "".join(reversed(rows))


def show(bench):
    bench.write("train.py", SCRIPT)
    (bench.dir / "logs/dmesg").mkdir(parents=True)
    now, run = (
        datetime.now(UTC),
        f"torchrun --nnodes 3 --master-addr 127.0.0.1 --master-port {free_ports(1)}",
    )
    commands = {
        h: f"hostname {h}; exec {run} --node-rank {n} train.py" for n, h in enumerate(HOSTS)
    }
    for node in [
        bench.start(f"logs/{h}.log", "unshare", "--uts", "sh", "-c", x) for h, x in commands.items()
    ]:
        node.wait(120)
    for host in HOSTS:
        if FORM == "journal":
            bench.write(
                f"logs/{host}.log", as_journal(bench.read(f"logs/{host}.log"), host, f"{now:%T}")
            )
            continue
        head, row = FORMS["control" if CONTROL else FORM]
        rows = [
            (4, "usb 1-1: new device"),
            *[(3.01, XID)] * (host == HOSTS[2]),
            (1, "usb 1-1: new device"),
        ]
        text = "".join(row(now - timedelta(days), host, line) + "\n" for days, line in rows)
        bench.write(f"logs/dmesg/{host}.{'csv' if head else 'json'}", head + text)
    print(said := bench.call("firstfault", "analyze", "logs").stdout)
    verdict = said.splitlines()[0]
    return not re.match(r"Verdict: attributed gpu-107: .*\[origin\]", verdict), verdict


main(show)
