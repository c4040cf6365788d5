"""A rank dies once of an error that only makes its host a suspect; there is no spare; --max-restarts 3.
docs/pool.md: the plan waits for the diagnosis, "and the job restarts if it passes". --control: another error."""

import sys

from kit import CONTROL, main

ERR = (
    "boom"
    if CONTROL
    else "CUDA error: uncorrectable NVLink error detected during the execution"
    if "nvlink" in sys.argv
    else "CUDA error: uncorrectable ECC error encountered"
)


def show(b):
    b.write(
        "t.py",
        f"""
import os, time, torch, torch.distributed as d
d.init_process_group("gloo")
for i in range(30):
    d.all_reduce(torch.ones(1)); time.sleep(.1)
    if i == 20 and d.get_rank() == 1 and os.environ["TORCHELASTIC_RESTART_COUNT"] == "0": raise RuntimeError({ERR!r})
d.destroy_process_group()
""",
    )
    done = b.call("firstfault", "run", "--local-hosts", 2, "--max-restarts", 3, "t.py", timeout=200)
    print(done.stderr)
    return done.returncode, f"run exits {done.returncode}"


main(show)
