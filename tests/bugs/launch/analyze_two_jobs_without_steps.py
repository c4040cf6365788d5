"""Promise A4, docs/analyze.md: "A log that ended before another of the same host began ... is left out."

Two real torchrun jobs on the same three hosts leave logs/JOB/HOST.log. The script shows a progress bar, and logs no steps.
In the first, gpu-107 raises. In the second, gpu-104's rank is killed. The verdict must be the second's.
--control: the script logs its steps. This needs root, for `unshare --uts`.
"""

from kit import CONTROL, free_ports, main

HOSTS = ["gpu-101", "gpu-104", "gpu-107"]
SCRIPT = rf"""
import logging, os, sys, time, torch, torch.distributed as d
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
logging.info("loading the data")
d.init_process_group("gloo")
for n in range(100):
    if (sys.argv[1], d.get_rank(), n) == ("4711", 2, 20):
        raise KeyError("label")
    if (sys.argv[1], d.get_rank(), n) == ("4712", 1, 30):
        os.kill(os.getpid(), 9)
    d.all_reduce(torch.ones(1)); time.sleep(0.1)
    if {CONTROL}:
        logging.info("step %d loss 0.1", n)
    elif not d.get_rank():
        print("\r%3d%%|#    | %d/100 [00:03<00:10, 9.9it/s]" % (n, n), end="", flush=True)
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    for job in ("4711", "4712"):
        (bench.dir / "logs" / job).mkdir(parents=True)
        run = f"torchrun --nnodes 3 --master-addr 127.0.0.1 --master-port {free_ports(1)}"
        commands = {
            h: f"hostname {h}; exec {run} --node-rank {n} train.py {job}"
            for n, h in enumerate(HOSTS)
        }
        for node in [
            bench.start(f"logs/{job}/{h}.log", "unshare", "--uts", "sh", "-c", x)
            for h, x in commands.items()
        ]:
            node.wait(120)
    print(bench.call("firstfault", "analyze", "logs/4712").stdout.splitlines()[0])
    print(said := bench.call("firstfault", "analyze", "logs").stdout)
    return not said.startswith("Verdict: attributed gpu-104:"), said.splitlines()[0]


main(show)
