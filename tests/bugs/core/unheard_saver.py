"""The survivor's agent is away when the other replica's rank dies, and is back 7 to 10 s later. The restart must wait for that save.

    unheard_saver.py kill|stop|mgmt LEAD_S [--blip]
30 s of steps are unsaved. --blip: the training network drops h1's packets for 2.5 s meanwhile. --control: the agent is not away.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    kind, lead = sys.argv[1], float(sys.argv[2])
    s.build(
        n=1,
        dp=2,
        pp=1,
        spares=2,
        timeout=600,
        job="min_replicas = 2",
        script={"every": 100000, "watch_saves": True},
    ).up()
    time.sleep(30)
    s.order("h1", "sleep", s=2, when="save")
    if not control:
        {
            "kill": s.kill_agent,
            "stop": lambda h: s.signal([s.procs[h].pid], 19),
            "mgmt": lambda h: s.isolate("x", [h], "mgmt"),
        }[kind]("h1")
    time.sleep(lead)
    t = now()
    s.signal(s.ranks("h0"), 9)
    time.sleep(5)
    if "--blip" in sys.argv:
        s.isolate("b", ["h1"], "train")
        time.sleep(2.5)
        s.heal("b")
    time.sleep(2)
    if kind == "kill" and not control:
        s.start("h1")
    s.signal([s.procs["h1"].pid], 18)
    s.heal("x")
    s.say("its agent is back")
    plan = s.need(until(s.plans, 90), "no plan")[0]
    return (
        not plan.get("restore"),
        f"plan after {plan['t'] - t:.0f} s, from {plan.get('restore')}; the save began: {bool(s.journal('obeyed'))}",
    )


main(scenario, limit_s=300)
