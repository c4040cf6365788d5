"""K66. A rank is stopped, its replica sits out, and its agent dies before it reports the stall.

There is no verdict. --control: the agent lives.
"""

import signal

from lab import main, until


def scenario(s, control):
    s.build(dp=3, pp=1, spares=1, step=2).up()
    s.signal(s.ranks("h1"), signal.SIGSTOP)
    s.need(until(lambda: s.records("SitOut"), 20, 0.005), "it did not sit out")
    if not control:
        s.kill_agent("h1")
    until(s.named, 62)
    return (
        "h1" not in s.named(),
        f"after a minute the verdicts name {s.named()}; status: {s.brief()}",
    )


main(scenario)
