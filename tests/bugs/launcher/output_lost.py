"""A script prints 400,000 numbered lines (17 MB) of results and exits 0. `run > file` must hold all.

--control: the script sleeps 20 s before it exits.  --torchrun: the same under torchrun.
"""

import itertools
import sys

from common import CONTROL, SetUpFailed, ended, main

LINES = 400_000
SCRIPT = f"""
import time
for n in range({LINES}):
    print("sample %d prediction 0.123456 label 7" % n)
time.sleep({20 if CONTROL else 0})
"""
LAUNCH = (
    ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run", "--kernel-log=/dev/null"]
)


def show(bench):
    bench.write("predict.py", SCRIPT)
    with open(bench.dir / "out", "wb") as out:
        status = ended(bench.start("err", *LAUNCH, "predict.py", stdout=out), 120)
    if status != 0:
        raise SetUpFailed(f"status {status}: {bench.read('err')[-300:]}")
    got = [int(line.split()[1]) for line in bench.read("out").splitlines()]
    jumps = sum(b < a for a, b in itertools.pairwise(got))
    warned = "skipped" in bench.read("err")
    return got != list(range(LINES)), (
        f"exit 0; {len(set(got))} of {LINES} lines, {jumps} jumps backwards; warned: {warned}"
    )


main(show)
