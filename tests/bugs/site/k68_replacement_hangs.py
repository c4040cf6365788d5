"""K68. A replacement's rank hangs as it starts, in a replica of one host. It is not named in 60 s.

--control: it starts as usual.
"""

import signal

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=2, resync=120).up()
    s.await_spares()
    if not control:
        s.order("s0", "sleep", when="import", s=1e5, new=True)
    s.signal(s.ranks("h1"), signal.SIGKILL)
    s.need(
        until(lambda: [r for r in s.journal("start") if r["host"] == "s0"], 30),
        "no replacement started",
    )
    done = until(lambda: "s0" in s.named() or len(s.plans()) > 1 or s.whole(0.5), 65)
    return (
        not done,
        f"65 s after the replacement started, the verdicts name {s.named()}; status: {s.brief()}",
    )


main(scenario)
