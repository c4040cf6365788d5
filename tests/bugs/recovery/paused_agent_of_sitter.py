"""core-11: a sound host whose agent is paused is convicted as silent, if its replica sits out meanwhile.

Replica 2 sits out for a dead path at its OTHER host, h4. h5's kernel and ranks are sound. --control: no pause.
"""

import signal
import time

from site_kit import main, until


def scenario(s, control):
    s.build(dp=3, pp=2, spares=3).up()
    s.cut("path", ["h2"], ["h4"], "train")
    time.sleep(0.5)
    s.signal([] if control else [s.procs["h5"].pid], signal.SIGSTOP)
    s.need(until(s.named, 50), "no verdict")
    time.sleep(8)
    return (
        "h5" in s.named(),
        f"the path h2-h4 is dead; the verdicts name {s.named()}; set aside: {s.aside()}",
    )


main(scenario)
