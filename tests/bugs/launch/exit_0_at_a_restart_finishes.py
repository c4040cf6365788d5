"""An elastic job that has not trained all its steps must not end as finished.

The script has the usual `signal(SIGTERM, lambda *_: sys.exit(0))` at its top, and takes a while to load.
Both ranks are killed at step 20, and their successors both get a SIGTERM as they load.
--control: the handler exits 143.
"""

import os
import signal
import time

from elastic import script
from kit import CONTROL, last_line, main, need, status_of

BEFORE = f"""
import signal, sys
signal.signal(signal.SIGTERM, lambda *_: sys.exit({143 if CONTROL else 0}))
open("loading", "a").write(os.environ["RANK"])
time.sleep(3)
"""


def show(bench):
    def send(number, ranks):
        for rank in ranks:
            os.kill(int(bench.read(f"pid-{rank}")), number)

    bench.write("train.py", script(100, "open('done', 'w').close()", BEFORE))
    run = bench.start("log", "firstfault", "run", "--elastic", "--local-hosts", 2, "train.py")
    need("training", lambda: len(bench.read("steps-0")) > 20)
    send(signal.SIGKILL, "01")
    need("both successors loading", lambda: len(bench.read("loading")) == 4)
    send(signal.SIGTERM, "01")
    began = time.monotonic()
    status = status_of(run, 130)
    print(bench.read("log"))
    took_s = time.monotonic() - began
    return status == 0 and not bench.has("done"), (
        f"exit {status} after {took_s:.0f} s, with {len(bench.read('steps-0'))} of 100 steps: {last_line(bench.read('log'))}"
    )


main(show)
