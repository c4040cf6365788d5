"""A resize during an eviction moves a replica that its plan does not restart.

Each host runs two replicas, and the standby has a host to itself. An operator evicts two hosts,
which go in turn, and meanwhile adds a replica. Nothing fails. Each generation of a rank must start
once, no sound host may be named, and the job must train on. With --scarce the first host takes the
last spare. --control resizes once the eviction is over.
"""

import sys
from collections import Counter

from lab import main, now, until


def scenario(s, control):
    is_scarce = "--scarce" in sys.argv
    s.build(
        n=3,
        dp=4,
        pp=1,
        per_host=2,
        standby=1,
        spares=2 if is_scarce else 4,
        timeout=600,
        script={"batches": 4, "pass_s": 0.2},
    ).up()
    s.order("all", "sleep", s=10, when="import", new=True)  # a new process takes a while to start
    began = now()
    if s.act("evict", hosts=["h1", "s0"], reason="firmware") != 200:
        return False, "the eviction was refused"
    s.need(until(lambda: s.plans(began), 60), "the first host did not go")
    if control:
        s.need(until(lambda: len(s.plans(began)) > 1, 120), "the eviction did not end")
    s.act("resize", replicas=5)
    s.need(until(lambda: not {"h1", "s0"} & {*s.holders().values()}, 150), "the hosts did not go")
    left, ranks = now(), set(range(4 if is_scarce else 5))
    until(lambda: ranks <= {r["rank"] for r in s.journal("step", max(left + 5, now() - 3))}, 120, 2)
    starts = s.journal("start")
    twice = [k for k, n in Counter((r["rank"], r["gen"]) for r in starts).items() if n > 1]
    times = sorted({r["n"]: r["t"] for r in s.journal("step", began)}.values())
    stood = max(b - a for a, b in zip(times, [*times[1:], now()], strict=True))
    verdicts = [r["verdict"]["summary"] for r in s.records("Ruling")]
    s.say(s.brief())
    return (
        twice or verdicts or stood > 30,
        f"verdicts {verdicts}; started twice {twice}; the job stood for {stood:.0f} s at most",
    )


main(scenario)
