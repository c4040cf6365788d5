"""The folder that the job is launched from holds a file of the project's named statistics.py.

The script never imports it, and torchrun (--torchrun) runs the job.  --control: it is named stats.py.
"""

import sys

from common import CONTROL, ended, main

LAUNCH = (
    ["torchrun"] if "--torchrun" in sys.argv else ["firstfault", "run", "--kernel-log=/dev/null"]
)


def show(bench):
    bench.write("src/train.py", "open('trained', 'w').write('yes')\n")
    bench.write(
        "stats.py" if CONTROL else "statistics.py",
        "open('results.csv', 'w').write('written over')\n",
    )
    bench.write("results.csv", "kept")
    status = ended(bench.start("log", *LAUNCH, "src/train.py"), 90)
    results, last = bench.read("results.csv"), bench.read("log").splitlines()[-1:]
    return (
        status != 0 or results != "kept",
        f"exit status {status}; results.csv: {results!r}; {last}",
    )


main(show)
