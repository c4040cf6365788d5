"""A wrapper prints its job's results, and then says `echo done >/dev/stderr`.

With torchrun's output (--torchrun) on a pipe, every line arrives. Here they must arrive too, and be
in the rank's log.  --control: `echo done >&2`.
"""

import subprocess
import sys

from common import CONTROL, SetUpFailed, main

WRAPPER = f"""
echo starting; sleep 0.01
seq -f 'result %g' 20000
echo done {">&2" if CONTROL else ">/dev/stderr"}
"""
TORCHRUN = "--torchrun" in sys.argv
LAUNCH = ["torchrun"] if TORCHRUN else ["firstfault", "run", "--kernel-log=/dev/null"]


def show(bench):
    run = bench.start(
        "err", *LAUNCH, "--no-python", "sh", "-c", WRAPPER, stdout=subprocess.PIPE, text=True
    )
    shown = run.communicate(timeout=90)[0].count("result")
    if run.returncode:
        raise SetUpFailed(f"status {run.returncode}: {bench.read('err')[-300:]}")
    logged = sum(path.read_text().count("result") for path in bench.dir.rglob("rank-0-*.log"))
    return shown < 20000 or (
        logged < 20000 and not TORCHRUN
    ), f"exit 0; of 20000 results, {shown} were shown and {logged} are in the log"


main(show)
