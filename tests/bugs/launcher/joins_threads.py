"""A script that waits for its other threads, by the recipe `for t in threading.enumerate(): t.join()`.

It finishes under torchrun (--torchrun).  --control: it skips daemon threads.
"""

import sys

from common import CONTROL, ended, main, need

SCRIPT = f"""
import threading, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
dist.all_reduce(torch.ones(1))
threading.Thread(target=time.sleep, args=(1,)).start()  # an upload
open("trained", "w").write("yes")
for thread in threading.enumerate():
    if thread is not threading.main_thread() and not ({CONTROL} and thread.daemon):
        thread.join()
dist.barrier()
dist.destroy_process_group()
"""
LAUNCH = (
    ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run", "--kernel-log=/dev/null"]
)


def show(bench):
    bench.write("train.py", SCRIPT)
    run = bench.start("log", *LAUNCH, "--nproc-per-node=2", "train.py")
    need("it has trained", lambda: bench.read("trained"))
    status = ended(run, 30)
    return (
        status != 0,
        "still running 30 s after its last step" if status is None else f"exit status {status}",
    )


main(show)
