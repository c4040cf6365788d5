"""The name servers fail, and an unchanged script's rank is killed. The job must train again.

With --silent they take each query, and never answer.
Control: the names stay. Needs root and iproute2.
"""

import sys
import time

import lab as labs
import psutil
from lab import CONTROL, Machines, need, run, sh, until

HOSTS = ["h0", "h1"]
SCRIPT = """
import os, sys, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
name = "{RANK}-{TORCHELASTIC_RESTART_COUNT}".format(**os.environ)
while True:
    dist.all_reduce(torch.ones(1))
    with open(f"{sys.argv[2]}/trains-{name}", "a") as file:
        print(os.getpid(), file=file)
    time.sleep(0.3)
"""
SERVER = "import socket, time; s = socket.socket(2, 2); s.bind(('127.0.0.1', 53)); time.sleep(600)"


def trial(lab):
    (script := lab.dir / "train.py").write_text(SCRIPT)
    labs.RANK, machines = str(script), Machines(lab)
    more = "[policy]\nmax_full_restarts = 3"
    lab.write(HOSTS, elastic=False, more=more, address=machines.COORDINATOR)
    for number, host in enumerate(HOSTS):
        machines.boot(host, f"10.83.0.{10 + number}")
    lab.coordinator()
    for host in HOSTS:
        machines.agent(host)
    need((first := lab.dir / "trains-1-0").exists, 90, "training")
    time.sleep(3)
    for host in () if CONTROL else HOSTS:  # no name server can be reached from there
        (lab.dir / f"hosts-{host}").write_text("127.0.0.1 localhost\n")
        if "--silent" in sys.argv:
            (lab.dir / "resolv").write_text("nameserver 127.0.0.1\n")
            lab.start("names", *machines.enter(host), "python", "-c", SERVER)
            sh(f"mount --bind {lab.dir}/resolv /etc/resolv.conf", machines.enter(host))
    psutil.Process(int(first.read_text().split()[0])).kill()
    trains = until((lab.dir / "trains-1-1").exists, 60)
    named = sorted({host for each in lab.incidents() for host in each["hosts"]})
    said = f"60 s after the kill, the job {'trains' if trains else 'does not train'}"
    return not trains or named != ["h1"], f"{said}; named: {named}"


run(trial, namespaces=True)
