"""later-3: `evict h1` exits 0 at once while h1 still holds the only live state, since replica 0 is healing.

The operator then takes h1 down, as the runbook's planned work does. --control: replica 0 has healed by then.
"""

import signal
import time

from lab import main, now, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=2, timeout=600, script={"every": 1000}).up()
    s.await_spares()
    time.sleep(8)
    s.order("s0", "sleep", s=0 if control else 8, when="join", new=True)  # a slow start
    s.signal(s.ranks("h0"), signal.SIGKILL)
    s.need(until(s.plans, 10), "no plan")
    if control:
        s.need(s.whole(60), "no healing")
        time.sleep(1)
    code, _said = s.cli("evict", "h1", "--yes")
    left, held = s.ranks("h1"), s.journal("step")[-1]["n"]
    s.power_off("h1")
    t = now()
    steps = until(lambda: s.journal("step", t + 1), 75)
    then = f"the job went on from step {steps[0]['n'] - 1}" if steps else "no step in 75 s"
    return code == 0 and bool(
        left
    ), f"exit {code} with ranks {left} still on h1, at step {held}; {then}"


main(scenario)
