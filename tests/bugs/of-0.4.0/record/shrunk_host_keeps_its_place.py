"""After a shrink, a host whose rank has crashed is not swapped, though spares are ready.

Each host runs two replicas. The job shrinks from four replicas to three, so h1 runs only replica 2.
That rank is killed. With enough spares its replica must move. --control does not shrink.
"""

import signal

from lab import main, now, until


def scenario(s, control):
    s.build(
        n=3, dp=4, pp=1, per_host=2, spares=2, timeout=600, script={"batches": 4, "pass_s": 0.1}
    ).up()
    if not control and s.cli("resize", 3, "--yes")[0]:
        return False, "the resize was refused"
    s.need(s.whole(60) and until(lambda: len(s.status()["ready_spares"]) == 2, 30), "no spares")
    began, ready = now(), s.status()["ready_spares"]
    s.signal(s.ranks("h1")[:1], signal.SIGKILL)
    plan = s.need(until(lambda: s.plans(began), 60), "no plan")[0]
    return s.holders()[
        1
    ] == "h1", f"with {ready} ready, the plan restarts {plan['replicas']} and moves {plan['moves']}"


main(scenario)
