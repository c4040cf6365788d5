"""A rank starts a background export and exits. After the job's end the export makes a process group
of its own, of one rank, as loading a distributed checkpoint may. It works under torchrun (--torchrun).

--control: the child is given no FIRSTFAULT_ variables.
"""

import sys

from common import CONTROL, SetUpFailed, ended, main, until

TRAIN = f"""
import os, subprocess, sys
env = {{k: v for k, v in os.environ.items() if not ({CONTROL} and k.startswith("FIRSTFAULT_"))}}
subprocess.Popen([sys.executable, "export.py"], env=env, stderr=open("export.err", "w"))
"""
EXPORT = """
import os, time
while not os.path.exists("job-is-over"):
    time.sleep(0.1)
import torch, torch.distributed as dist
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
dist.barrier()
open("exported", "w").write("yes")
dist.destroy_process_group()
"""
LAUNCH = (
    ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run", "--kernel-log=/dev/null"]
)


def show(bench):
    bench.write("train.py", TRAIN)
    bench.write("export.py", EXPORT)
    if (status := ended(bench.start("log", *LAUNCH, "train.py"), 90)) != 0:
        raise SetUpFailed(f"status {status}: {bench.read('log')[-300:]}")
    bench.write("job-is-over", "")
    until(lambda: bench.read("exported") or "Error" in bench.read("export.err"), 90)
    done = bool(bench.read("exported"))
    return (
        not done,
        f"the job exited 0; exported: {done}; {bench.read('export.err').splitlines()[-1:]}",
    )


main(show)
